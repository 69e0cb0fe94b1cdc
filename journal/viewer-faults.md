# Viewer failover, and the faults found in the viewer

Figures are simulated. Regression tests are in `crates/gust-viewer/tests` and `crates/gust/tests/cli`, except where noted. The failover described here was later replaced; see [viewer-supply.md](viewer-supply.md).

## Holes

The first viewer replaced its source whenever the next part was late, and resubscribed from that part. When the hole was upstream of every relay, each new source sent all later parts again. Now only the hole is requested, and a new source continues after the highest part held. Seed 1, this change alone:

| Scenario | Latency p99, ms | Live share |
|---|---|---|
| forks | 3,424 to 1,163 | 99.61% to 100% |
| churn | 5,046 to 3,621 | 99.44% to 99.76% |
| unequal | 2,277 to 1,647 | 100% |
| raid | 840 to 811 | 100% |

## A link barely faster than the stream

A viewer has an honest path if its link carries 1.5 times the stream's rate. The test was `raid.toml`'s network with 500 viewers, 60 of them on a 2 Mbit/s channel capped at 3.1 Mbit/s with 100 ms of extra delay, and two of that channel's relays losing power. One failover left the old source's queue competing with the new source, which then failed too. Two generated scenarios with 1% loss and 250 ms round trips (seeds 442 and 17 of `gust-lab explore`, run with other seeds) show what each remedy costs elsewhere. Live share in percent, seeds 1 / 2:

| Remedy | Slow link | Lossy, 442 | Lossy, 17 |
|---|---|---|---|
| Judge the source by byte rate; wait while the old queue drains | 98.4 / 97.4 | 98.8 / 98.3 | 97.8 / 98.9 |
| That, and longer timeouts after each failover | 99.1 / 98.2 | 98.1 / 97.1 | 96.7 / 98.6 |
| That, and disconnect the old source instead | 99.4 / 99.2 | 93.4 / 91.4 | 93.2 / 96.1 |
| Both additions | 99.9 / 99.8 | 96.4 / 94.2 | 94.8 / 95.8 |
| Both, disconnecting only above the stream's rate | 99.8 / 99.6 | 95.6 / 93.7 | 93.6 / 97.3 |
| **Both, only if even backlogs arrive slowly** | 99.9 / 99.6 | 98.5 / 96.5 | 97.8 / 99.5 |

Disconnecting hurts on long lossy paths, probably because it discards an open TCP window and the relay's failure count. The spacing between parts tells the two cases apart; the mean rate does not. Each of the three workloads still had outages over 5 s on some seed.

## Overload

With every relay capped below the demand for 15 s, the network never recovered. The first guess was viewer failover. Neither longer timeouts nor stopping the download of a stale feed changed the result; the cause was repair traffic between relays (`swarm-faults.md`). The second change stayed, since those bytes are never played.

On 1,000 saturated machines, one load host opened 46 connections per viewer instead of about 7: each handshake timed out after 1.5 s and was replaced. Exponential backoff would also delay noticing that a partition has healed. Instead, after 12 timeouts only the oldest pending link is replaced, once every 1.5 s, and a dial gets twice the duration of the last successful handshake. Against scripted relays that never answer, dials in the first minute fell from 130 to at most 60. It was not run on those machines again.

## Eviction of the honest standby

In `gusthaven-60` (simulated, seed 1), one of 16,500 viewers was not live for 6.8 s. Its malicious source withheld parts, and it failed over to a nearer malicious relay. Before that one timed out, the search made room by closing the oldest referred link: the honest standby, which had announced the awaited part. The 3 s backoff then kept the viewer from it, while every other relay that it asked declined.

A standby that has announced the awaited part and has not failed as the source is now never evicted, and among the other referred links the one with most failures goes first. A malicious standby loses this protection when it is tried and fails. The scenario now passes, with a latency p99 of 1,012 ms, in one run. Since any change perturbs a simulation, a test with scripted relays reproduces the eviction; it fails without the fix. Two further changes were not tried: dropping the backoff after an eviction, which would also readmit stale colluders sooner, and not asking a failed source again, which happens only when no standby qualifies. An honest standby that had not yet announced the awaited part could still be evicted and backed off.

## Other faults

| Found by | Fault | Fix |
|---|---|---|
| Property test | A replayed keyframe chose the entry point, so the session began 3 s behind and soon stalled | Only a header within 1 s of the newest names an entry point |
| Property test | A replayed part earned its sender 13 s of credit for catching up | Credit cannot be saved |
| Property test | Failing relays doubled the timeout for each other, up to 2.4 s | It doubles only once every candidate has failed |
| Scripted relays | A thief's jump became the head, and the viewer searched for ever | The edge is the playing broadcast's newest header while that is running |
| Simulator | In a partition, a fresh header ended the search, and its sender was dropped as surplus | Only released parts end a search |
| Simulator | `Live` outlasted 5 s while the frame before an encoder stall was on display | The buffer model tracks steps in capture time. One generated scenario with a thief still showed 19 ms; its cause is not confirmed, and a margin of 300 ms after a stall removed it |
| Simulator | A viewer with only malicious bootstrap relays never returned to honest ones that it had used | Six former sources are remembered and redialled |
| Simulator | On a compromised channel no media is expected, so dead links went unnoticed and a revocation took 11 s | Those links are pinged every 2 s |
| Simulator | Two relays that only claimed a fresh head were promoted in turn, ahead of honest ones that were 1 s behind | A failed relay must send a header or part before it is a candidate again |
| Simulator | A slow relay that was the only source was asked again every second, and queued a backlog each time | It is asked again only once it is silent |
| Real processes | A backlog that a slow pipe was draining was reported `live`, with the lag at which it had been queued | Unread parts count, and age in the queue |
| Real processes | A viewer started just after an end played the ended broadcast once the next began | Play starts above an end that predates the session |
| Real processes | A rewind never exited after the end marker, and `gust status` hung on unsynchronized relays | Both have an end condition |
| Real processes | Honest relays that trailed the source were reported for replays | Only a relay that goes back in its own order is reported |
| Real processes | The search for a silent broadcast's end took a copy that a partition had cut short, and the rest became a gap | A segment that skips known parts counts as a miss, and the fetch is repeated |

## Several backlogs on one link

At 4cd793d, `gusthaven-60.toml` fails P5b again, for session 9211: 9.0 s without live play from 24.4 s. The scenario had passed at 8d5bc17, so it is marginal. The viewer changed source nine times in 9 s, through several malicious relays. Demoted sources kept delivering their queued backlog for seconds, and the viewer left new sources before their first part arrived. Part 22.1 never came, and the gap was declared only at 33.4 s. This led to the redesign.
