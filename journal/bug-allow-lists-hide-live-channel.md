# Viewers did not find a live channel that most relays block

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** with 24 of 30 relays blocking, the homes among them, one client in seven exited with "do not admit". Once
  `gust watch` waited instead, 2 of 16 were not live when the script ended.
- **Cause:** referrals name only the first seven ranks, and a control link was never replaced for refusing.
- **Fix:** while every relay that has answered blocks the channel, the viewer tries three further ones from the samples.
  A refusal that names no relay is the network's, and starts no search. In one run all 16 were live within 0.8 s.
- **Cost:** such a viewer dials within its retry budget for as long as it waits.
- **Left out:** [`gust status`](bug-status-misses-few-carriers.md).
- **Test:** `viewer_whose_relays_all_block_the_channel_finds_another`.
