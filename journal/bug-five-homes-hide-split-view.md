# Five colluding homes can hide a fork

- **Found by:** A model, by calculation.
- **Symptom:** With a fifth of the relays malicious, branches never meet for 0.07% of viewers: those whose five relays, five
  homes or five contacts all collude.
- **Cause:** A channel's witnesses are fixed, and one that acknowledges and drops an offer gets no substitute.
- **Attempt, not kept:** Each current checkpoint also went to one of ranks 5 to 9, in turn by its sequence. A fork of 25 s
  was then proven although ranks 0 to 7 dropped every offer. But `viewers_recover_after_a_partition_heals` failed, and
  so did 2 of 24 seeds of its scenario, against none before. Limiting the witnesses to half of the retry budget changed nothing.
- **Its other costs, simulated:** Relay CPU rose 3% in `forks` and `split-view` (one run each). Over three seeds each of
  `partition` and `pause-busy`, the worst node's work rose from 1.04 to 1.12 times its bound on average.
- **Second attempt, not kept:** The commit "Add a rotating sixth witness, and compare replays without a read" has the code. The
  partition scenario fails on 1 of 48 seeds with or without it, and its test passed after a fix of the viewers' failover. But
  `step_down_in_quality_waits_for_a_keyframe` had a live share of 99.972% where it needs 99.99%. That stall was not traced.
- **No fix:** A viewer with only malicious relays (0.03%) reaches no honest node.
- **Test:** `known_issue_homes_that_drop_every_offer_hide_a_fork`.
