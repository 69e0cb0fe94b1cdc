# A viewer's connections: five held, or fewer plus polling

**Problem.** A viewer learns of revocations and proofs only from relays, and a fifth of them may drop both. Five held connections are 1,250 mostly idle sockets per relay at the target scale. Fewer would save memory.

**Options.** All three ran in the simulator on `raid.toml`, with its malicious behaviours changed to `drop_control` and `lure`, so that nothing gets those relays disconnected. Polling dialled one more bootstrap relay every second, subscribed, and closed the surplus link after its answer. Figures are simulated; cells show seeds 1 / 2 / 3. CPU is the simulator's cost model.

| Control links | Proof to the last viewer, ms | Join p99, ms | Relay CPU-s per GB |
|---|---|---|---|
| **5 held** | 138 / 272 / 281 | 1,090 / 1,016 / 999 | 2.64 / 2.91 / 2.79 |
| 3 held | 276 / 279 / never (P3 fails) | 1,180 / 1,147 / 1,081 | 2.61 / 2.85 / 2.74 |
| 3 held, polling | 274 / 276 / 573 | 1,098 / 1,098 / 999 | 3.30 / 3.69 / 3.54 |

Revocation took 395 to 639 ms in all three. An earlier build gave the same order, with proofs of up to 7,143 ms for three held links and 1,065 ms with polling.

**Choice.** Five held. They cost about 2% more CPU than three. Polling costs 26% more than five, and is no faster. It is commit 665ce2f, removed in 3027188. `ViewerConfig::control_relay_count` remains.

## One backlog at a join

Asking all five for parts would download five backlogs. The first relay to connect is asked for parts and the others for headers, so each can take over in one round trip.

The first part waits for all five to answer, for at most 1.5 s. Otherwise the nearest relay could play a revoked key before a distant, honest one reports the revocation.

Referred relays are often full, dead or malicious, and each serial attempt costs three round trips. On an early `gusthaven-60.toml` that lacked capacity (simulated, one seed, so only indicative):

| Four requests outstanding | Join p50, ms | Live share |
|---|---|---|
| Never | 811 | 91.8% |
| **After 400 ms without a part** | 733 | 97.6% |
| From the start | 729 | 97.6% |
| After 400 ms, and 80 ms instead of 300 for the first part | 762 | 91.9% |

## Following a raid

The viewer subscribes to the target on its open connections, and insists only on its source, which has warmed the target. Real processes on loopback, 20 relays, 200 `gust watch` processes, three raids in a row, on a shared machine with a load average near 70. From a viewer's `raid` event to its first `play` of the target: p50 45 / 56 / 43 ms, p99 101 / 82 / 78 ms, against a goal of 300 ms.

On wide-area links that missed the goal. The viewer left as soon as the notice arrived, when its source had only begun to fetch the target, and then waited for its most distant control link. It now plays on for a random 1 to 2 s and subscribes to the target's records meanwhile. The switch is still timed from the `raid` event, which ends the old channel, to the first play of the target. So the interruption is shorter, but the target appears 1 to 2 s later after the notice than it would otherwise.

`raid-announced.toml` has round trips up to 170 ms, a fifth of its relays malicious, and 200 viewers that follow. Switch times in ms, seeds 1 / 2 / 3:

| Wait before the switch | Backend | p50 | p99 |
|---|---|---|---|
| None, before this change | Simulated | 165 / 143 / 181 | 627 / 586 / 424 |
| None, on the slightly later build of the next rows | Simulated | 139 / 141 / 167 | 403 / 266 / 311 |
| 0.5 s | Simulated | 50 / 49 / 48 | 262 / 266 / 210 |
| 1 s | Simulated | 53 / 55 / 45 | 212 / 338 / 191 |
| **1 to 2 s** | Simulated | 52 / 65 / 54 | 221 / 274 / 204 |
| 1.5 to 2.5 s | Simulated | 52 / 53 / 52 | 237 / 241 / 204 |
| **1 to 2 s**, at a8e7c9e | Real processes, emulated links, a shared machine | 83 / 90 / 87 | 281 / 250 / 229 |

On `gusthaven-60.toml`, whose relays are nearly full and up to 230 ms apart, 1,500 viewers followed a notice (simulated). The p99 was 655 / 606 / 2,703 ms before, 479 / 422 / 709 with a wait of 0.5 to 1 s, and 444 / 397 / 578 with 1 to 2 s. In 56 of 80 slow switches the source refused the target as full, just after the viewer had freed its slot. At a8e7c9e, where relays keep that slot, it is 362 / 299 / 299 ms: at the goal, and over it for one seed.

## Showing the head to idle relays

A viewer showed its head to one relay every 4 s, and to a relay that does not carry the channel only once in 32 times, because that relay must dial five homes. A fork held only by the viewer's source and standby then stayed hidden for about two minutes, in a network of any size.

The viewer now shows its head to every idle relay each 7 s, and the relay decides. With up to 256 relays it reports every header, on links that stay open. Above that it reports two a second, the earlier mean rate. At 250 viewers per relay it is shown about 107 a second, so one viewer's header is reported about once in two minutes by one of three relays (calculated). The eight small scenarios pass in the simulator with a 5 s interval, and `raid.toml` has an overhead of 1.086.

That still missed the bound of 10 s in large networks. [fork-detection.md](fork-detection.md) describes its replacement.
