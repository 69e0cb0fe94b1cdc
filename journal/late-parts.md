# Who gets a late part

**Problem.** In [the whole target](where-the-time-goes.md), half of the raiders' late parts came from the raid's first 2 s, and most of their time was spent in uplink queues. We expected the backlogs of 75,000 joins.
But of the 28,109 parts that 710 traced slow raiders received, 13,559 were 1 to 7 s older than the first part that they played.

A relay fetches up to 5 s of old parts when a subscriber resumes there, or when it sees an old header, which a colluder can replay. It pushed each to every child relay, and to every viewer whose subscription covered it.
A subscription at "the newest keyframe" counted as covering everything. In a steady swarm the children have those parts already, and the flood ends there. In a new one nobody has them, so one backlog reaches the whole subtree.

**Change.** Such a subscription starts at the keyframe that the relay knew then, or at that of its first push. Child relays follow the same rule as viewers, and ask for anything earlier. Homes still exchange every part.

Simulated, one run each: `gusthaven-600.toml` for 13 s with 20 channels, 200 viewers, links at 30%, no crash or withholding event, and 9,000 raiders in 2.4 s.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Overhead, before | 1.458 | 1.435 | 1.356 | 1.227 | 1.216 | 1.219 |
| After | 1.200 | 1.192 | 1.215 | 1.228 | 1.206 | 1.171 |
| Raiders' parts later than 1 s, %, before | 2.44 | 1.87 | 3.14 | 1.15 | 1.48 | 1.04 |
| After | 1.45 | 0.99 | 2.19 | 1.20 | 1.55 | 1.04 |
| Parts never played, %, before | 1.68 | 0.42 | 1.29 | 1.04 | 1.46 | 0.99 |
| After | 1.88 | 0.57 | 0.83 | 1.06 | 1.58 | 1.01 |

The flood occurred on the first three seeds, and the others do not change. The join p99 stays within 70 ms. At full size the raiders' p99 was 1,245 ms before and 958 ms after, [on different seeds](where-the-time-goes.md#a-second-seed).

**Not built.** A relay still fetches the hole behind a replayed header, which costs its own link 5 s of the stream. If that header is the first that it sees, its first subscribers get the backlog too.
