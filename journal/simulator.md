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

The profile is flat and bound by memory latency: the hottest instructions are the first loads of an event, a host and its connection table. At a hundredth of the size, the simulator's own functions took 23% of the samples, the viewer's 13%, the relay's 12% and Ed25519 13%. Prefetching and grouping viewers by channel were not tried.

A sampled heap profile at that size had no dominant entry either: of 583 MB, session logs took 62, the relays' part windows 57, signed headers 45, connection tables 40 and send queues 32. Viewers now record each header once instead of once per relay.

## Mistakes in the model

- **The downlink reserved time when a frame arrived.** Frames of closed connections, and a rate cap that had ended, still held the link: one viewer received a revocation 17 s late, 29 s after its cap was lifted. The downlink is now a real queue.
- **Clients had strict priority across connections.** Only the relay server has it. A publisher's archive uploads now share its uplink with its live parts.
- **The send queue was a copy of the server's.** When the server gained an age limit the copy was wrong. Both now use one type.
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

Each row is a scratch build with one change, run on five scenarios in the simulator. Without a change, none of the five had a violation of P1, P2, P3, P4 or P5a.

| Disabled | Change | Fails |
|---|---|---|
| Signature check | `Signed::verify_signature` accepts everything | `raid` (P1: 6, P3: 8,516), `forks` (P1: 14) |
| Revocation check | `ChannelControl::is_revoked` returns false | `leak-partition` (P1: 96), `forks` (P3: 29), `raid` (P5b) |
| Order check | The viewer skips without reporting a gap | All five (P2: 8 to 314) |
| fsync | The in-memory store answers writes but keeps none through power loss | `storage-loss` (P4: 269) |
| Freshness proof | `live` is judged by the wall clock | `eclipse` (P5a: 33) |

The fsync row tests the scenario and the checker. The real store's system calls do not run in the simulator.
