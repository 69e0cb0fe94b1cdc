# Fast joins

**Problem.** A join took a dial, a referral, a second dial and a backlog in slow start: a p99 of 1.65 s among 200 relays. Among 40 it took 1.12 s, for another reason.
[control-links.md](control-links.md) had concluded that 1 s needs a viewer that knows the homes, and had rejected a feed for every join.

Figures are simulated, on seeds that nothing was tuned on before. Two cut-down scenarios keep a run under 25 CPU-seconds. Joins are three to ten times as frequent in
them as in the originals, which inflates every cost in overhead by that factor.

- **Small:** `raid.toml` for 24 s with 24 channels, 360 viewers and a raid of 360, at 50 ms parts. The two busiest relays lose power in mid-raid.
- **Sparse:** `gusthaven-600.toml` for 21 s with 200 relays, 80 channels, 1,000 viewers and a raid of 400, at 200 ms parts.

## Among 40 relays, the tail was the check for revocations

The first guess was that serving a join on its first connection would settle it. On `raid.toml` that moved the p99 from 1,122 to 1,102 ms (four seeds). The distribution
had a step at 900 ms, the time for which play awaits a silent control link, and the joins beyond it had banned a relay and awaited its replacement.

Neither wait added safety:

- An answer takes three round trips. A dial without a TCP handshake after 300 ms cannot answer within 900 ms.
- A relay that wants to hide a revocation stays silent about it, and is not replaced. One that forges gives the viewer a sixth opinion that it was never promised.

Both apply only once the identity key has proved the stream fresh. That proof then decides the time, so the challenge now follows the subscription without waiting for a header.

## What each rule gains

Small, seeds 201 to 206, medians. Each row lacks one rule.

| Without | Join p99, ms | Parts of raiders over 500 ms | Overhead |
|---|---|---|---|
| Nothing | 856 | 7.84% | 1.356 |
| No wait for a dial without a handshake | 930 | 8.03% | 1.356 |
| No wait for a banned relay's replacement | 1,143 | 8.46% | 1.354 |
| The early challenge | 973 | 8.28% | 1.357 |
| The first relay serves the join | 1,004 | 8.60% | 1.314 |
| A second and third relay are asked | 920 | 8.20% | 1.344 |

Sparse, seeds 201 to 203 or 204, rules added in order:

| | Join p99, ms | Worst cohort p99, ms | Overhead |
|---|---|---|---|
| Before | 1,671 | 1,991 | 1.27 |
| The three rules for the check | 1,663 | 1,688 | 1.28 |
| The first relay serves the join | 1,303 | 1,343 | 1.46 |
| A relay that loses the race stops fetching at once | 1,384 | 1,262 | 1.41 |
| Further relays at the last useful moment, and a trial gets two round trips for slow start | 1,098 | 1,188 | 1.44 |

Without those two round trips the overhead was 0.03 higher: the move to a carrier failed, and the relay fetched for 4 s more.

## The cost

A join that a relay outside the swarm serves costs about 2.7 s of the stream. That is 1.4% of a mean session of 200 s. Three limits keep it there:

- The relay serves only if the referral would be slow: three round trips of the viewer, extended by its own to the nearest home, reach 240 ms.
- It starts a feed for a join only while fewer than two of its feeds await their first header. A cold start, or slow homes, thereby lower the rate of new feeds.
- It must be under 70% load. The first version read the forecast of the CPU load, which is zero below 16 viewers. In `resilience/channels-over-cpu` relays that were
  full of channels then served joins, and the work was 1.22 times its bound.

## Not kept

| Attempt | Result on Sparse |
|---|---|
| One more relay every 200 ms | Join p99 1,049 ms, overhead 1.71. Part of that was a bug: a request that followed an unanswered one took the first one's refusal for its own, and the relay pushed on unnoticed |
| Advice to move as soon as the feed has a source | Join p99 1,196 against 1,098 ms, overhead 1.430 against 1.437. The trial competes with the backlog |

## Not built

- **Requests in the handshake's last flight** needed nothing: the viewer subscribes when the handshake ends, and the driver writes both before it waits.
- **A backlog without slow start.** A relay cannot raise its initial window without privileges. Padding before the first part would open it, but a relay that holds the channel
  has no idle time to fill. Striping the backlog over two links saves one round trip at best, and the second link is the more distant.
