# `gust relay leave` exited 0 with the only copy of a denied channel

- **Found by:** a model tester, on real processes.
- **Symptom:** five holders left during a denial, each with exit 0. After `deny --undo` the video was gone.
- **Cause:** channels that were not admitted had no rounds, and were left out of the count.
- **Fix:** a departed relay asks who else holds such a channel, and they answer with an audit. Nobody copies it. With under three other holders the command names the channel and exits 1. Five would fail the first departure after every denial; one would leave saved video a crash from loss.
- **Test:** `handover_of_a_denied_channel_fails_once_under_three_others_hold_it`.
