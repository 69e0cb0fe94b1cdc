# Rewinds get a share of the uplink

**Problem.** Rewinds of popular channels waited up to 15 s in the whole target, and `known-issues/crowded-rewinds` violated P4 on most seeds ([the first attempts](rewinds-at-scale.md)).
All figures are simulated. A *stall* is a wait of over 2 s in `incidents.tsv`. Two scenarios were used:

- **Crowded:** `crowded-rewinds`, with 40 relays of 100 Mbit/s.
- **Target-like:** `gusthaven-60` for 42 s at weight 4, without its fork, revocation and audit, and with `rewind_share = 0.4`. Its top channels then have at least the target's rewinds for each home, and its relays twenty times as many in all.

They fail for different reasons, and we had expected one.

## Crowded: the rebuilds

A viewer asked two rebuilders and then four. Each asked 11 holders for a shard, and all 24 after 400 ms. One segment of 600 KB could move 29 MB (calculated).

| Seeds 1 to 4 | Violations of P4 | Seconds stalled | Overhead |
|---|---|---|---|
| Before | 7, 18, 7, 0 | 515, 800, 455, 364 | 1.71, 1.73, 1.68, 1.70 |
| All five changes below | 0, 0, 0, 0 | 19, 85, 177, 152 | 1.33, 1.32, 1.41, 1.38 |
| Without one further rebuilder each 1.5 s | 0, 4, 3, 1 | 81, 631, 378, 291 | 1.49, 1.70, 1.65, 1.64 |
| Without readers in the relay's load | 0, 0, 1, 0 | 34, 111, 260, 151 | 1.31, 1.31, 1.40, 1.37 |
| Without one order of rebuilders for all viewers | 0, 0, 2, 0 | 21, 81, 186, 116 | 1.32, 1.33, 1.39, 1.38 |
| Without a rebuilder's hedge that follows its answers | 0, 0, 0, 0 | 32, 96, 210, 141 | 1.33, 1.33, 1.40, 1.41 |
| Without a preference for the last rebuilder, which was therefore dropped | 0, 0, 0, 0 | 30, 70, 196, 101 | 1.32, 1.30, 1.41, 1.37 |
| For comparison: no rebuild while a plain copy is on offer | 0, 0, 1, 0 | 30, 93, 205, 104 | 1.32, 1.30, 1.36, 1.34 |

The limit on rebuilds is nearly the whole gain. The agreed order, from which we expected most, and the hedge are within the noise here. A restored block now stays cached while it is used.
Counting readers in the load makes a home move live viewers, who have other carriers. In this nearly full network that raised the join p99 from 0.8–1.3 s to 1.0–1.5 s.

The scenario's overhead is 1.26 without any rewind, because of the shards. Its expected failure asks for 1.25, so it still fails.

## Target-like: segments that starve in the send queue

The five changes gained almost nothing here. The traces showed why. On a relay between 85 and 94%, a reader's first segment overtook live viewers, and the next went to the lowest queue.
Bursts starved that queue for 3 to 5 s. The stuck segment could not be cancelled, and as the reader's oldest it kept the later ones from overtaking, while the allowance went unused.

| Seeds 2 and 4 | Seconds stalled | Stalls over 5 s | Live p99, ms |
|---|---|---|---|
| Before | 128, 194 | 1, 8 | 926, 856 |
| The five changes | 129, 161 | 4, 7 | 901, 881 |
| And from 85% readers take turns while allowance is left, before live viewers | 26, 36 | 0, 0 | 967, 905 |
| The same without readers in the load | 39, 27 | 0, 0 | 905, 901 |
| The turns at the priority of live viewers | 54, 65 | 0, 0 | 872, 860 |
| And the allowance grows by the readers' demand, as far as live traffic leaves room | 48, 62 | 0, 0 | 864, 860 |

Going before live viewers is best for rewinds, but costs the live p99 about 45 ms, and 100 ms in the crowded scenario with the larger allowance. We chose their priority.

When the allowance was spent, a segment still went to the lowest queue. Letting it wait instead cut the crowded scenario's stalls over 5 s from 16 to 4, on seeds 1 to 8, and the longest from 9.9 to 6.9 s.
**That is the design.** Its cost: on a relay above 85%, a fetch gets one segment at a time, in 3% of the capacity plus one stream, and no longer what live traffic happens to leave.

## Also tried

| Option | Result |
|---|---|
| A second more of assumed time for a rebuild | No gain, and rewinds started up to 3 s later |
| At most one repeat while a segment is arriving | Within the noise |
| Turns from a load of 60 or 70% | Within the noise, and they would slow every fetch |
| Holders of shards do not count when a viewer asks whether most holders are busy | Identical runs |
| Carriers that fetch a segment from the homes and cache it | Not built. The lab's rewinds lie within a minute of one another, and real ones within two hours, so it would have measured a hit rate that no network has |

## What stands in the way

A channel's rewinds can use half of five homes, and then about twenty rebuilders. The target-like scenario stays below that. An event whose rewinds need more would need further plain copies.

## On unseen seeds

With other changes to placement and recovery, so not this change's gain alone.

| Crowded, seeds 11 to 13 | Violations of P4 | Seconds stalled | Longest stall, s | Overhead |
|---|---|---|---|---|
| Before | 11, 8, 9 | 633, 672, 596 | 13.2, 13.9, 15.7 | 1.79, 1.85, 1.64 |
| After | 0, 0, 0 | 90, 80, 57 | 5.1, 7.8, 5.0 | 1.37, 1.36, 1.31 |

The target-like scenario stalled for 29, 22, 46 and 16 s on seeds 2, 4, 11 and 12, and never for over 3 s.

The first version kept an old limit of 2 MB on the allowance, which is granted four times a second. Once all readers took turns, that was 8 MB/s on any uplink, where the target's top channel needs
about 13 MB/s of each home (calculated). We found it by reading: the scenario did not reach it, even with `zipf_s = 1.5`. The limit is now one grant, and a rebuilt or thinned segment is charged what was sent.
