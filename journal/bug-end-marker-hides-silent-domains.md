# An end marker hid a later show on silent relays

- **Found by:** a model tester (history), on real processes.
- **Symptom:** a fetch called a saved show not found, with exit 0.
- **Cause:** an end marker or a backlink counted in place of answers. So did a relay that had only completed a handshake.
- **Fix:** a recording needs `Answers::has_quorum` for every absence, except between two linked headers of one run of a publisher. A relay counts
  only for the sequences that it listed, and not if it failed with a claim or is rebuilding.
- **Cost:** while three domains are silent, a range must lie inside one show.
- **Test:** `three_silent_domains_may_hide_the_rest_of_a_show_or_a_later_one`.
