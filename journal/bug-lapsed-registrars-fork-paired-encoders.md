# Paired encoders forked once 11 of their registrars had lapsed beyond a partition

- **Found by:** a model developer, by reading, and then shown in virtual time.
- **Symptom:** 11 of a channel's first 20 relays, in a network of 30, were cut off with one encoder. They kept renewing its lease. The other 19 let them lapse, became the registrars, and gave the other encoder a quorum too.
- **Cause:** encoder leases ignored the minority rule and the rule for lost ranks, which records obey.
- **Fix:** a relay answers no lease request while either applies. The minority rule alone still forks: a standby takes over beyond the partition, and after the lapse the primary releases its backlog.
- **Test:** `registrars_that_lapse_beyond_a_partition_do_not_fork_paired_encoders`.
- **Cost:** if over half of the first 20 die together, a channel with a standby is off the air for four hours after their lapse, unless they return or are denied. No relay can tell that from this partition.
  A restarted relay answers only once it has caught up.
- **Not affected:** relays that leave, and exactly half that die (`paired_primary_streams_after_half_of_its_registrars_have_lapsed_or_most_have_left`).
- **The same mistake elsewhere:** a model tester showed that relays of 0.6.0 in a minority still gave a quorum, since any answer with records stood in for their lease. "Unknown" no longer does
  (`relays_without_leases_in_a_minority_give_a_paired_primary_no_quorum`).
- **Open:** the fault mix of `fencing.rs` with leases of 30 s then forked in 1 of 240 seeds (simulated). Two of five relays had lapsed, and a new partition put them beside one of the other three.
  Two of three and three of five are both quorums. A fix needs a returning or new relay to count only once most earlier members have acknowledged it, which was not built.
  The test is `known_issue_lapsed_relays_that_return_to_a_new_partition_fork_paired_encoders`.
