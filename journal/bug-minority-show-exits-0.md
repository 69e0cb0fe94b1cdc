# A show that only a minority knew exited 0

- **Found by:** A model tester, on real processes.
- **Symptom:** The publisher and a default fetch beyond the partition both exited 0, and the fetch had the earlier show.
- **Cause:** A failed registration was only a warning. No reader can do better: to the majority's relays, a minority beyond a partition is
  the same as relays that have departed, and with a fifth departed a fetch must exit 0.
- **Fix:** The publisher exits 4, and its next run registers the record. `saved` events say whether the broadcast is `registered`.
- **Tests:** `show_that_a_minority_has_saved_is_unconfirmed_until_the_next_run` and
  `saved_segment_counts_as_registered_only_once_a_quorum_has_its_record`.
