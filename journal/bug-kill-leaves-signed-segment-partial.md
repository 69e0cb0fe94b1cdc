# A kill just after a part is sent leaves its segment partial (open)

- **Found by:** a model tester of the final fault record, on real processes: 5 of 36 kills aimed at a `published` event, and 0 of 24
  kills 100 ms later. The same symptom followed 4 unaimed kills in 15 load histories.
- **Symptom:** the restart exits 0 with no `abandoned` or `warning` event. A fetch of that sequence exits 1 with "are partial", and
  longer fetches omit it. The segment was never reported as `saved`.
- **Cause:** a part is sent before the disk thread has appended it. The restart finds a longer segment on the homes, marks its own
  `is_superseded` (`spool/recovery.rs`), removes it silently, and seals neither version.
- **Fix:** none was tried, since the bug was found after the last merge.
- **Test:** `known_issue_kill_between_sending_and_spooling_a_part_leaves_its_segment_partial`, an expected failure. It first checks
  that the same kill with the part on disk leads to a seal.
