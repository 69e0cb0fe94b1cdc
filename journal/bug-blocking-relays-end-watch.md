# Three blocking relays ended a new viewer

- **Found by:** A model tester, part `operator`.
- **Symptom:** With `channels.block` on 3 of 15 relays, a quarter of `gust watch` and `gust status` runs exited 1.
- **Cause:** A majority of the links that had connected so far decided `not_admitted`, which is final.
- **Fix:** Every relay that has answered must refuse, and not before 4 s, when the viewer's own sample has connected.
- **Cost:** That delay. If a colluder accepts a channel that the network does not admit, the viewer waits with another reason.
- **Test:** `three_blocking_relays_do_not_show_that_a_channel_is_not_admitted`. The tester's script had 0 failures in 80.
