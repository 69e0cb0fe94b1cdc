# A viewer's reserves left together with its last honest links

- **Found by** `viewers_keep_honest_links_through_three_turnovers`, once a change to the digests had drawn another run. One viewer of 20 ended with only colluders.
- **Cause:** only the loss of a link of the sample caused a [renewal](link-renewal.md). This viewer's two honest sample members outlived a whole turnover and
  left together. Its reserves had all left by then, although three other links had closed meanwhile.
- **Fix:** any link that its relay closes causes a round. That is one request on each link, and no dial unless the roster has changed.
- **Test:** the same, unchanged.
- **Not covered:** a viewer that loses no link at all during a turnover still relies on its round every 30 to 60 minutes.
