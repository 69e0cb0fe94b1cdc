# A partition kept viewers from honest relays for most of a minute

- **Found by:** A model, in simulations of a one-way partition of a large network.
- **Symptom:** Viewers with an honest seed on their side stalled until the partition healed, and learnt a revocation
  after up to 25 s. Others were left with only colluders.
- **Causes:**
  1. Redials of dead relays took every retry. A viewer that was connected to an honest relay could neither dial its
     referral nor insist.
  2. "Cut off" meant three silent links. They close after 4 s if one colluder answers, and the seeds were then not dialled.
  3. A viewer knew 16 of the seeds' addresses at most, and no relay beyond its sample.
- **Fix:** Dials leave the reserve of retries, and a search without budget for a dial insists. Timeouts count until most
  of the sample answers again. Each known relay gets one quick dial, with 20 more from the seeds and a reserve of 40.
- **Result:** Simulated, 142 relays with 22 cut off and 30 colluding, seeds 11 to 14, which were not used to choose it.
  The longest outage fell from 4, 38, 9 and 40 s to 4, 4, 4 and 5 s, and the slowest revocation from 24 to 3 s.
- **Cost:** Five requests for each viewer. When all relays are starved of CPU, the worst viewer dials 1.25 times its
  bound (before: 1.08).
- **Attempts:** Separate budgets for dials, probes and messages gained the same, at up to 1.6 times the bound.
- **Remains:** A viewer that no relay answers dials its reserve slowly, since all viewers would dial 40 relays in an
  outage of the whole network. Without an honest seed on its side, up to 5.5% of a channel's viewers (before: 8.6%) still have no honest
  relay for 10 s. On seeds 21 to 24, joins take up to 10 s and outages up to 13 s, and the live share stays at 97 to 99.9%.
- **Later fix:** A viewer asked for its reserve only after its join period, so one that joined 3 s before a partition had none. It
  now asks once it plays. That removed the three such viewers of `partition-without-seeds`, seed 2. Over nine seeds, six
  viewers that joined before the partition are still isolated.
- **Attempt, not kept:** Traces of four such viewers showed three causes. One relay can supply up to three of the reserve's five shares. The
  quick dials end halfway, since their limit is the length of a shrinking list. And five colluders from the reserve end the search.
  With one share for each relay, and the whole reserve dialled once any relay answers, isolated viewers that had played before the partition
  fell from 7 to 3 on the four seeds that chose it, and from 3 to 1 on seeds 101 to 112. The first two changes alone gained nothing, and a viewer
  that colluders keep live dials only once a second. `step_down_in_quality_waits_for_a_keyframe` failed in that build.
- **Second look at that draft (6e5d915), not kept:** On seeds 301 to 312 of `partition-without-seeds`, runs with an isolated viewer fell from 8 to 7, and the
  mean of their share from 1.6 to 1.1%. The test still fails, on seed 2 with 99.970%. In the trace, one viewer's link shrinks to 1.5 Mbit/s, and it subscribes to seven further
  relays in 1.5 s. Their copies of the same parts fill the link, and it is not live for 3.6 s. That is the remainder of
  [a fault of the hedges](bug-hedges-fill-a-shrunk-link.md), in which the reserve takes no visible part. The draft needs that fixed first, and does not end the isolation.
- **No fix:** The other eleven joined during it and never connected. In the traced cases, as on seed 3 of `leak-partition`, the viewer kept
  dialling every address of its link and seeds, and none was on its side.
- **Tests:** `partition::*` of the viewer.
