# Leads on media and the player that were not examined

A model tester (clients) saw these on real processes.

- With `--renditions`, a source of one frame a second with B-frames lost 2 of 12 frames and 4 s of sound, with a warning.
