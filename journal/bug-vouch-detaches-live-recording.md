# A vouch detached a running recording

- **Found by:** A model tester (trust).
- **Symptom:** Both commands exited 0, and the file had 5 of 20 segments.
- **Cause:** `gust key vouch` replaced the file, and the publisher wrote on to the unlinked one.
- **Fix:** The publisher locks its recording. The vouch says so and waits for the lock.
- **Cost:** To vouch during a show, use the state directory.
- **Test:** `a_vouch_waits_for_a_running_recording_which_then_cannot_be_truncated_unnoticed`.
