# Branches did not meet on a side of a partition without witnesses

- **Found by:** A model, in a review of the promises and tests that 0.5.0 weakened.
- **Symptom:** Two relays held rival checkpoints, and nobody marked the channel until the partition healed. The same
  happened if one branch had reached only the homes before their outage.
- **Cause:** Headers go only to the first 20 ranks. 0.4.0's other routes were removed because they
  [multiplied work after an outage](witnesses.md).
- **Fix:** A header of which three homes are silent is gossiped among overlay neighbours. It uses the witnesses'
  acknowledged queues, so a silent neighbour gets one offer, and each relay passes on at most 50 headers a second. A contact
  reports a silent home to the relays whose headers it took over, since otherwise nobody sees more than one lane.
- **Rejected, by reasoning:** Longer lanes take 1.5 s for each silent rank, and never reach the holder of an earlier
  header. Gossip at one silent home would run for 41% of channels with a tenth of the roster dead. Gossip only at five
  would let one malicious home or contact suppress it.
- **Failed attempt:** Headers were first kept for new neighbours for a minute. A model tester, part `trust-fixes`, noted that
  two sides can join later (`branches_meet_when_two_sides_without_witnesses_join_minutes_later`).
- **Cost:** Up to about 16 more links and 50 signature checks a second on each relay, which one malicious relay can also
  cause. One new `gust.3` message. A 0.5.0 relay compares a gossiped header and does not pass it on.
- **Test:** `branches_meet_during_a_partition_without_witnesses`. Six tests of `substitutes.rs` have 0.4.0's assertions
  again, and all seven fail without gossip. The checker requires the meeting too, which
  `forks_are_proven_on_a_side_of_a_partition_without_homes` exercises with no revocation.

Simulated, one run for each seed:

| Scenario | Before | After |
|---|---|---|
| `fork-without-homes`, seeds 1 to 6: slowest meeting | 7.8 to 39.8 s | 4.2 to 5.4 s |
| `pause`, `pause-busy`, `pause-long`, `restart`: recovery | 3.7, 4.0, 3.8, 3.2 s | The same |
| The same: work over its bound | 1.04, 1.09, 1.25, 0.91 | 1.04, 1.09, 1.25, 0.87 |
| `partition`: recovery, overhead | 1.4 s, 1.655 | 1.5 s, 1.657 |
| `forks`: overhead | 2.827 | 2.845 |

On real processes, 15 relays on two shared cores with 240 viewers were live again 3, 2 and 3 s after a pause of 10 s
before the change, and 3, 3 and 4 s with it (two of those builds had other fixes too). With the stricter check, none of 400 generated fault scenarios violated P3.
