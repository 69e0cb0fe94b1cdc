# Five colluding homes can hide a fork

- **Found by:** A model, by calculation.
- **Symptom:** With a fifth of the relays malicious, branches never meet for 0.07% of viewers: those whose five relays, five
  homes or five contacts all collude.
- **Cause:** A channel's witnesses are fixed, and one that acknowledges and drops an offer gets no substitute.
- **Fix:** Each current checkpoint also goes to one of ranks 5 to 9, in turn by its sequence.
- **First attempt:** The same rule was dropped because `viewers_recover_after_a_partition_heals` failed. That scenario fails on
  1 of 48 seeds with or without the rule, and any added message changes which. The scenario of slow links failed on 10 of 200
  seeds without it and 13 with it. The rule landed after a fix of the viewers' failover, with both tests unchanged.
- **Second attempt:** It was removed again because `step_down_in_quality_waits_for_a_keyframe` had a live share of 99.972%. The traces
  show [a fault of the viewer](bug-hedges-fill-a-shrunk-link.md) that no witness takes part in. That limit was missed on 2 of 12 seeds
  without the rule and on 4 with it. The rule landed with the viewer's fix, and the test is unchanged.
- **Cost, simulated:** Relay CPU rose 1 to 3%. In the first attempt, over three seeds each of `partition` and `pause-busy`, the worst node's work
  rose from 1.04 to 1.12 times its bound on average.
- **Remains:** The sixth witness holds only checkpoints, and only in memory, so a fork that spans no current one still needs an
  honest home. A viewer with only malicious relays (0.03%) reaches no honest node.
- **Attempt at the remainder:** Offering chain ends and old checkpoints to the sixth witness too passes both expected failures. It did not land:
  in `step_down_in_quality_waits_for_a_keyframe` one viewer then had 123 messages in 10 s, against a bound of 86. That was not traced.
- **Tests:** `homes_that_drop_every_offer_do_not_hide_a_fork`, `known_issue_homes_that_drop_every_offer_hide_a_brief_fork` and
  `known_issue_homes_that_drop_every_offer_hide_an_old_fork`, whose checkpoints are found at an age of 20 s and missed at 40 s.
