# One stopped relay ended every read quorum once the others were replaced

- **Found by:** a model tester, on real processes.
- **Symptom:** one of five relays lapsed, and the other four were replaced with `gust relay leave`. Five healthy relays confirmed nothing for four hours.
- **Cause:** the rule for lost ranks rebuilt the earlier first ranks from current leases. A departure or a rejoin erased when a relay had ranks, and a denial
  removed it, so the lapsed relay was all that was left.
- **Fix:** a lease lists its relay's earlier periods with ranks, in an added field. Departed, unreachable, denied and expired relays count for the time in which they had ranks.
- **Rejected:** counting every relay that departed after the silence. One that joined later would displace a lost rank, and give the larger side a false quorum.
  Deciding once at the lapse fails for relays that join afterwards.
- **Tests:** `relays_that_replace_all_others_after_a_lapse_have_a_quorum`, `relays_that_rejoin_after_a_lapse_have_a_quorum`, `relays_that_join_and_leave_beside_a_partition_do_not_hide_the_lost_ranks`.
- **Cost:** 10 bytes a period for about four hours, and one query by `gust relay leave`. A relay of 0.6.0 lists no periods, which errs toward no quorum.
