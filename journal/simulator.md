# The simulator

**Problem.** The target is 6,000 relays and 1.5 million viewers, and no machine at hand runs that as processes. A separate model would not test the product. The simulator had to run the product's own state machines at that size in 100 GB and 30 minutes on 32 cores, and reproduce a run from its seed.

Wall times below come from a 32-core VM that was shared with builds and other runs.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Conservative windows as long as the shortest delay | One event heap; optimistic execution | One heap uses one core. Rollback needs state machines that can be copied |
| Each host runs through the whole window in turn | One heap per shard | One sort per window, and a relay's state is loaded once per window |
| Events ordered by time, sender and the sender's counter | Order of arrival | The result cannot depend on the thread count. A test compares reports from 1 and 3 threads |
| Messages passed as clones, with verification cached | Encoded frames | 7.5 million plays a second at about 60 µs of verification each would take 450 cores to run in real time |
| Payloads are slices of one pool | Distinct buffers | The channels produce 7.5 GB per virtual second |
| Frames, with no acknowledgements | Packets | A part is 35 packets. The sender computes slow start and loss itself |

Only the chosen side of each was built.

## Where the time goes

The plan assumed 15 million deliveries per virtual second at 2 µs each. The full scenario has about 55 million events per virtual second, since relay headers, timers, handshakes and referrals outnumber parts, and each costs about 6.5 µs.

The profile is flat and bound by memory latency: the hottest instructions are the first loads of an event, a host and its connection table. At a hundredth of the size, the simulator's own functions took 23% of the samples, the viewer's 13%, the relay's 12% and Ed25519 13%.

A sampled heap profile at that size had no dominant entry either: of 583 MB, session logs took 62, the relays' part windows 57, signed headers 45, connection tables 40 and send queues 32. Viewers now record each header once instead of once per relay.

## Making it faster

Each pair ran at the same time on the busy VM, once unless stated, with that hour's product code, on the first 16 s of `gusthaven.toml` scaled down. Figures are user CPU seconds. Except in the last row, the two reports had identical figures.

| Change | Relays, threads | Before | After | Kept |
|---|---|---|---|---|
| Thin LTO, against a quick build without any | 60, 1 | 46.8 | 35.4 | It is the release profile |
| `-Ctarget-cpu=native`, with a first version of the faster ranking | 60, 1 | 39.9 | 36.4 | As an option |
| No Ed25519 for valid records, one shared message per broadcast, and prefetching of the next hosts and connections (measured together) | 60, 1 | 35.8 | 23.9 | Yes |
| Also prefetching every heap pointer in a viewer, 2 or 6 lines each | 60, 1 | 23.9 | 25.5, 24.6 | No |
| Fat LTO with one codegen unit (two runs) | 60, 1 | 32.6, 29.5 | 29.9, 29.6 | No |
| A per-thread pool of send queues (two runs) | 60, 1 | 32.6, 29.5 | 30.8, 30.9 | No |
| Viewers numbered by channel, and dealt to shards in blocks of 256 | 240, 4 and 14 | 154, 165 | 150, 162 | No |

mimalloc already had 92% of the heap in huge pages, and the scheduler and barriers were under 1% of the samples. Ed25519 had been 12%. What remains is flat: no function has over 8%, and most time is cache misses inside the product's state machines. In the steady state at 240 relays, viewers' parts took 18% of the time, their headers 10%, and relays' witnessed headers, timers and headers 10% each.

### Ranking

A relay ranks the whole roster for each new channel. It divided each of 6,000 draws by its weight and then scanned the scores six times. It now estimates from the total weight a score that enough relays will reach, rejects the others with one multiplication, and falls back to all relays if that shortlist is too short or has too few domains. The orders were equal on 1,000 channels for each row. Microseconds on the busy VM, three alternating runs:

| Relays, domains | Ranks | Before | After |
|---|---|---|---|
| 6,000, 16 | 25, the usual case | 64 to 65 | 15 to 16 |
| 6,000, 16 | 105 | 65 to 67 | 19 to 20 |
| 6,000, 16 | 425 | 74 to 75 | 36 |
| 6,000, 16 | All | 232 to 235 | 274 to 277 |
| 6,000, 2 | 25 | 71 to 90 | 94 to 107 |

The last two are slower and rare: a network with two domains cannot save. Keeping a running best list during the scan took 23 µs for the first row and 64 for the third.

## Diagnosis from one run

A trace filter needs a second run, which at full size takes 20 minutes. `--diagnose` attaches to each copy of a part the times of its hops, and keeps each viewer's last messages. On `gusthaven-60.toml` it took a third more memory.

It showed why the p99 rose with the network's size in the first seconds after the audience had arrived. With 1,500 relays, 0.9% of the parts played at 10 to 12 s were later than 1.5 s, mostly from slow start and full uplinks on the last hop. With 3,000 relays and a somewhat later build it was 5.1%, and most of those belonged to three popular 600 KB channels. Their loaded homes forwarded late, the other homes asked the publisher for the parts, and the publisher filled its own uplink with three to five copies of each and changed its push home about once a second.

## Mistakes in the model

- **The downlink reserved time when a frame arrived.** Frames of closed connections, and a rate cap that had ended, still held the link: one viewer received a revocation 17 s late, 29 s after its cap was lifted. The downlink is now a real queue.
- **Clients had strict priority across connections.** Only the relay server has it. A publisher's archive uploads now share its uplink with its live parts.
- **The send queue was a copy of the server's.** When the server gained an age limit the copy was wrong. Both now use one type.
- **`lure` reported its true load**, and named honest relays when it told viewers to regroup. `malformed` sent only valid frames.
- **An empty part was dated at its signing**, even ahead of older queued media. The checker then stalled that media and reported stale video as live.
- **`gusthaven-60.toml` crashed both of its 10 Gbit/s relays**, a third of its capacity, where the full scenario loses 3%. Demand then exceeded the honest links, and the live share was 92%. It now crashes 3% too. The original is `overload.toml`, which passes every property except P5b and P8.

## Agreement with real processes

`raid.toml`, seed 1. The real run used separate machines and a build about 15 minutes older.

| | Latency p99 | Join p99 | Overhead |
|---|---|---|---|
| Real processes | 680 ms | 1,442 ms | 1.086 |
| Simulated | 827 ms (+22%) | 1,360 ms (−6%) | 1.084 |
| Simulated, with the two crashes as `kill` | 659 ms (−3%) | 1,286 ms (−11%) | 1.081 |

Nearly all of the latency difference is the crash. A killed process resets its connections, while a simulated relay that is destroyed falls silent and its viewers wait for a timeout. The simulator keeps the harsher behaviour, because a machine without power sends no reset.

## Does the lab notice a disabled check?

A scratch build of 6ac7e67 disabled one check at a time. The fsync row ran `storage-loss` on real processes. The others ran `raid`, `forks`, `leak-partition`, `eclipse` and `storage-loss` in the simulator. With nothing disabled, all six runs passed. The table gives the violations of the properties that each check protects.

| Disabled | Change | Fails |
|---|---|---|
| Signature check | `Signed::verify_signature` accepts everything | `raid` (P1: 14, P3: 8,439), `forks` (P1: 18, P3: 12,390), `storage-loss` (P4: 4) |
| Revocation check | `ChannelControl::is_revoked` returns false | `leak-partition` (P1: 29), `forks` (P3: 29), `raid` (P5b: 131) |
| Order check | The viewer skips without reporting a gap | All five (P2: 7 to 334) |
| fsync | The real segment store's writer answers without calling `sync` | `storage-loss` (P4: 272) |
| Freshness proof | `live` is judged by the wall clock | `eclipse` (P5a: 31) |

Repeated on 0abec75, each change still fails a scenario: `forks` (P1: 13), `leak-partition` (P1: 13), all of three (P2: 52 to 316), `storage-loss` (P4: 276) and `eclipse` (P5a: 1).

An earlier version of the fsync row changed only the simulator's in-memory store (P4: 269), which tested the scenario and the checker but none of the real store's code.
