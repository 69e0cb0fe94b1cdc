# A late raid skipped the rest of its show without a gap

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** a file viewer that returned after the show's key had expired got 144 of 720 frames, and exited 0. A pipe
  got no gap if no live part followed its outage.
- **Cause:** a raid waited only for announced parts, and an expired head is not accepted. A gap was declared only with the
  next released part.
- **Fix:** the notice itself shows that video exists up to its sequence. A delayed raid waits until a lossless session
  has got there, or a conclusive search finds nothing more, or for 5 minutes without progress. What is left is a gap.
- **Tests:** `raid_of_an_expired_show_follows_its_saved_video_and_a_gap_for_the_rest`, `pipe_gets_a_gap_up_to_a_raid_that_no_video_follows`.
