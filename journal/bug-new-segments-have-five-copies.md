# Three withholding homes and two crashes lost a segment up to 70 s after its save

- **Found by:** a model tester of the known bugs; the rest of bug-killed-publisher-never-spreads.md.
- **Cause:** Homes waited 55 s for shards that a dead publisher would never sign. A running one keeps a block until it is spread.
- **Fix:** A home whose publisher has sent no whole segment for 6 s offers further copies in its next round. The window after a
  publisher's death falls from 70 s to 16 s. Reacting to the closed connection was rejected, since a power loss closes none.
- **Cost:** An encoder's pause can give up to 20 s of video both shards and further copies.
- **Test:** `last_segments_of_a_dead_publisher_get_further_copies_within_20_seconds`.
- **No fix for the rest:** A segment is saved at its third receipt, and three colluders can sign those. Every further copy takes
  time, in which its honest sources can crash. Only a save that waits for a fifth of the relays plus three would close the window,
  and that is another definition of saved. Sending every copy at once would shorten it to a round trip, for up to 15 times the stream
  in place of 8. A fetch meanwhile fails with the true reason, and works once a home returns with its disk:
  `fetch_reports_new_segments_unreachable_until_one_of_two_crashed_honest_homes_returns`.
- **Later:** Relays over two thirds full took no shards or further copies; see bug-reserve-excludes-shards.md.
