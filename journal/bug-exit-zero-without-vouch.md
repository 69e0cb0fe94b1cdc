# A publisher exited 0 without its vouch

- **Found by:** A model tester (record).
- **Symptom:** Disks were full for 3 s near the end of a show, and a later revocation removed 16 of 21 saved segments.
- **Cause:** A refused vouch has no answer, and the exit code counted only segments.
- **Fix:** A segment is [not saved without its vouch](bug-fetch-before-vouch.md), which is sent again when the segment
  is overdue.
- **Cost:** None of its own.
- **Test:** `homes_that_drop_vouches_are_replaced`.
