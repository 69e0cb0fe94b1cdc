# A lossless viewer's recovery from an outage

**Problem.** On 26 machines with round trips of 70 to 180 ms, viewers that write to a file were live only
5.2 to 8.1 s after all relays returned from a power loss ([audit.md](audit.md), finding 28).

## Where the time went

Seconds after the relays started, from the record at `1a52ad1` (real processes). The minimum is computed,
for 180 ms and segments of 250 KB.

| Step ends | Measured | Minimum | What bounds it |
|---|---|---|---|
| A relay accepts the publisher | 1.4 to 1.7 | 1.4 | Dialling neighbours, and 1 s without a new record. That second lets a revocation spread, so it stays |
| The oldest missed segment is saved | 2.4 to 5.3 | 2.3 | Five round trips of slow start |
| The viewer has it, and is live | 2.1 to 7.9 | 3.4 | One round trip to list, and five to download |

Redialling overlaps the first step, and the viewer's freshness proof survives the outage. The publisher
pushes only its last 5 s, so the two or three older segments must pass through the archive.

## Options

Extending the live path to the whole backlog would avoid store and forward. It was not built: it would
delay players on a slow uplink, and leave longer outages as they were. The archive path was fixed instead.

The simulator gained lossless and pinned viewers, and reproduced the delay on a copy of that network
(`crates/gust-lab/tests/lab/lossless_recovery.rs`). Simulated, all relays losing power for 5 s, seeds 1 to 30,
926 viewers and 217 pinned ones. Seconds to `live`:

| Each row adds to the last | Median | Slowest | Pinned median | Pinned slowest | Over 5 s |
|---|---|---|---|---|---|
| 0.2.0 | 3.4 | 12.8 | 4.1 | 6.8 | 91 |
| The publisher measures round trips without the relay's catch-up | 3.4 | 9.6 | 4.1 | 6.8 | 97 |
| The rewritten fetcher, and the first changes for players below | 3.1 | 7.2 | 3.8 | 12.8 | 60 |
| One fetch through the outage, driven by its own timers | 2.9 | 5.7 | 3.4 | 5.6 | 9 |
| Polling starts when headers resume; 48 segments in flight; proxied listings overtake media | 2.9 | 4.8 | 3.3 | 4.9 | 0 |
| The publisher uploads the oldest segments first, to near homes, in parallel | 2.3 | 3.9 | 2.8 | 4.7 | 0 |

Seeds 101 to 130, which guided no change, at 0.2.0 and at `bc1dbf9`:

| Fault | Viewers | Over 5 s | Slowest, s | Pinned viewers | Over 5 s | Slowest, s |
|---|---|---|---|---|---|---|
| All relays lose power | 895 | 61 to 0 | 8.5 to 4.0 | 236 | 36 to **1** | 7.3 to 5.6 |
| A partition of 30 s heals | about 360 | 38 to 0 | 6.7 to 4.5 | 140 | 48 to **2** | 10.4 to 5.5 |
| The only relay restarts | | | | 72 | 5 to 0 | 9.6 to 2.9 |

On 26 machines (real processes, one run each), the slowest viewer in seconds:

| Commit | Power loss | Partition | Only relay | P5b |
|---|---|---|---|---|
| `daad282`, before the publisher's change | 5.1 | 3.5 | 3.3 | Passes, within the 0.1 s of clock slack |
| `1994b28` | 3.7 | 4.3 | 2.5 | **Fails**: the unreachable end, below |
| `506e7a7` | 4.7 | 3.6 | 1.4 | Passes |

**Open.** Pinned viewers have little margin. After the partition, 17 of 450 took over 5 s on seeds 1 to 90,
the slowest 8.5 s. Their backlog of 7.5 MB passes two connections in slow start, and in the traced cases
their relay sent no archive data for 1.5 to 2.5 s, while live backlogs had priority.

## Faults found

| Fault | Fix |
|---|---|
| With a header from before the outage awaited, the polling period had passed before the stream resumed | It starts at the resumption |
| **Lost parts.** Searches during a partition counted as misses, so a hole at its start became a gap | No miss counts in the first 60 s of silence |
| A new broadcast started during a partition, and viewers waited 15 to 20 s for an end of the old one that they could not reach | It is given up after 3.3 s without progress |
| A relay's dial that spanned the end of a partition counted the repeated SYN as distance. A slow upstream then got 3 s for each part | The round trip is capped at 450 ms, and measured again |
| **Parts played after a conflict proof**, if they were still unread (audit at `506e7a7`) | They become gaps |

The relay's stall was first blamed on its congestion backoff and its repair budget. Six changes to them
gained little or broke the congestion test, and were dropped. Printing the deadline showed the cause. The
backoff did reach 8 and 16 times in two of 26 such stalls, and that is unchanged.

## Players in an eclipse or on a slow link

Simulated. Eight of the generated scenarios 0 to 999 had an outage over 5 s.

| Fault | Fix |
|---|---|
| The only honest relay was disconnected because its probe arrived after a skip | Only a relay that can hold a long queue is, and only beside another supplier |
| That relay then ranked with those that withhold | Skipped parts that arrive faster than the stream clear its mark |
| Each stray part restarted the search, and dead links counted as insisting | Neither does |
| After a skip, relays were probed one at a time | All at once |
| A skip chose a keyframe from a stale head, and waited 2 s for it | It is repeated when headers catch up |
| After a pause, the buffer was too long for `live` and too short to be dropped | Both use the same margin |
| A relay pushed a backlog that it had fetched for one viewer to all | Only to those whose subscription covers it |
| A supplier that filled a slow link kept being blamed for its slow start | Three prompt parts in a row excuse it. The first version also applied before the stream's rate was known, and held a join for 11 s |
| A replaced source won the push back with an old duplicate | It must have been asked |
| A player skipped at 3.7 s a part that was on its way | It waits until 4.2 s: 6 of 400 lossy seeds failed before, and 2 after |

Rejected: probing every relay after 1.5 s of backlog (slow-link seeds that fail: 8 to 67 of 200), one more
probe for each failed relay of any range (8 to 11), and a send queue of 4 s instead of 3 s (6 of 600 either way).

The slow-link scenario failed 5 of 200 seeds before these changes, and 2 of 400 after. In the two lossy seeds that
remain, the missing part arrives just after a skip, which cannot be undone.

P5b still failed in some generated scenarios (`gust-lab explore --all-properties`).
[liveness-sweeps.md](liveness-sweeps.md) continues from here.

| Seeds | Commit | Failures | Circumstances |
|---|---|---|---|
| 0 to 999, used for the fixes | `bc1dbf9` | 4 | 64: an eclipse with a 680 ms round trip. 158, 390: the only honest relay is capped. 566: after a long outage, undiagnosed |
| 1000 to 1999 | `1994b28` | 3 | 1209: the publisher could not restart in a one-way partition. 1271: every reachable relay was full. 1749: a capped relay |
| 5000 to 5999, unseen | `bc1dbf9` | 7 | 5265, 5550, 5592, 5705: eclipses. 5532, 5882: degraded links. 5179: a partition, undiagnosed |

The last seven outages took 5.3 to 7.7 s. The old code was not run on those seeds, so they show no gain.

Later sweeps are in [liveness-sweeps.md](liveness-sweeps.md).

## The order of a short backlog

In finding 48 of [audit.md](audit.md), a viewer got the three oldest segments 0.8 to 1.1 s apart. The first guess was
that the corrected uplink estimate allowed only two offers. Message logs on one machine showed up to five, each taking 1.1 s in
slow start. Three of them went to the oldest segments, two copies each. A backlog of up to nine segments now gets all five.

Real processes in [namespaces](repair-budget.md), four power losses a run, 63 lossless viewers. Seconds to `live`:

| | Median | Slowest |
|---|---|---|
| Before, two runs; the first also logged messages | 2.5 to 3.1, and 2.1 to 2.7 | 3.7 to 5.1, and 3.3 to 3.8 |
| After, two runs | 2.1 to 2.6, and 1.8 to 2.3 | 3.3 to 4.3, and 3.0 to 4.4 |

The median gains about 0.3 s, and the slowest viewer shows no clear gain. Sixteen simulated seeds showed none.

## A pause of every relay, 0.5.0 against e7a6d2e

Real processes on an otherwise idle virtual machine: 40 relays on 12 cores, 200 channels, 2,000 viewers and a pause of 10 s. The two
builds alternated, six runs each. The second three also recorded messages, to look for the cause of the one failure.

| | Seconds until 99% are live and stay so | Relay CPU 30 s after the resume, % |
|---|---|---|
| 0.5.0 | 3, 4, 3, 4, 4, 3 | 71, 59, 87, 70, 86, 68 |
| e7a6d2e | **over 40**, 4, 4, 3, 4, 4 | 98, 67, 94, 68, 64, 59 |

In the failed run all viewers were live after 4 s, and 5% stalled again after 38 s. Its virtual CPUs waited 37 s for the host, against 2 to
23 s in the others. The first guess was a burst of supplementary copies, and the three recorded runs showed none at that time. In both
builds, backlogs, repair and spreading together can saturate the relays again after the recovery. That may be the cause; it is not shown.

The same comparison against f58ca2e, three runs each: 0.5.0 recovered after 3, 4 and 4 s, and f58ca2e after 4, 4 and 4 s. None stalled again.
Against dd16687: 0.5.0 after 4, 3 and 4 s, and dd16687 after 4, 4 and 3 s.
