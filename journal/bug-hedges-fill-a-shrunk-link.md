# Hedges filled a link that had just shrunk

- **Found by:** A model, in traces of the two seeds of `renditions.toml` that missed 99.99% with [the sixth witness](bug-five-homes-hide-split-view.md).
- **Symptom:** After its link fell to 1.5 Mbit/s, one viewer of each run was not live for 2.9 and 3.6 s. One received a part six times.
- **Cause:** While a step down waited for its keyframe, every push was overdue, so the scheduler asked six further relays for the higher
  rendition. Their parts in flight then delayed the lower one.
- **Fix:** No relay becomes overdue before that wait's deadline.
- **Result:** Simulated, seeds 101 to 116, which were not used to choose it. Runs below 99.99% fell from 4 to none, and the worst
  rose from 99.960 to 99.995%. Of seeds 1 to 12, one still misses (99.983%). Four seeds of `slow-sources` stayed at 100%.
- **Cost:** A source that is slow and then stops is hedged only once play is 2 s behind.
- **Test:** `step_down_in_quality_waits_for_a_keyframe`, unchanged. It was not measured on real processes.
