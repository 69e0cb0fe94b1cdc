# A file missed seconds of a raid's target after a short pause

- **Found by:** a model tester (clients), as a lead, and by another on real processes.
- **Symptom:** after a pause of 3 to 5 s, in which the first show raided and ended, the file had neither channel for that time.
- **Cause:** a notice counted as late only from an age of 5 s.
- **Fix:** it is also late if, at its report, both it and the last released part are 2.5 s old. The target then starts at the notice.
- **Rejected:** starting every file at the notice, which sends each of them to the archive at once.
- **Test:** `raid_that_is_read_seconds_after_the_last_part_starts_the_target_at_the_notice`.
