# Leads on media and the player that were not examined

A model tester (clients) saw these on real processes.

- With `--renditions`, a source of one frame a second with B-frames lost 2 of 12 frames and 4 s of sound, with a warning.
- A browser that was cut off across a show's end played under the badge `ended`, and stopped 14 s early with no notice.
- After an encoder reconnected, one sample of 100 ms showed `live` on the old encoder's last frame, which was 7 s old.
