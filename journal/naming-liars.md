# Naming liars

**Problem.** Honest relays counted rejections, but nothing named the sender, and a relay that withheld left no trace. The founder can deny a relay, and had no way to choose one.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| The probe is the real viewer and fetcher, pinned to one relay | A message for probes | A liar would answer that one honestly |
| A temporary channel, or one that the user names | Whatever the relay carries | Relays never enumerate channels. A closed network has no key for a temporary one |
| A failure is repeated twice beside a relay that passed | One trial, or a vote of all trials | The control shares the prober's link and the channel at that moment. When the publisher is killed during a probe, nobody is accused |
| A relay that reports a problem or misses a health query is `inconclusive` | Counting it | It is already listed with that problem, or as unreachable |
| Forgeries in a tunnel count against nobody | Blaming the relay or the holder | Either could frame the other |
| A tenth of the weight, at most 20 Mbit/s | A speed test at the full weight | The prober's link is smaller than most weights, and a test at full weight would hurt viewers |

**Wrong guess.** The first probe used the default, lossless viewer. The lab's `withhold` relay passed it, on real processes too: the viewer read the
withheld parts from the archive, through that relay's tunnel. A live player does not.

## Results

Simulated (`relay_probe`, 15 relays, seeds 0 to 30): `alter`, `withhold` and `drip` were named in 93 of 93 cases, and all 372 honest relays beside them passed.
With eight faults during each probe (three relays paused, crashed or cut off for 1 to 15 s), none of 465 relays was accused. A pause, crash or clean partition is seen by the
health query; a relay that is cut off from other relays but not from the prober was not tried.
