# Black-box check of the promises

The product's own tests share its authors' assumptions. This check was written from the promises and
the documented interface alone. It runs the real binaries on one machine, records what each publisher
was given and what each viewer wrote and logged, and compares the two. All figures are from real
processes on loopback, in the dev profile, on a shared 32-core machine at a load average of 40 to 80.

```sh
cargo test --workspace audit:: -- --include-ignored
```

All 21 tests passed at `c53a3c4`, at a lower load. They take about 100 s.
The ignored tests need root, iproute2, nftables and libfaketime. The workloads
are in `crates/gust/tests/cli/audit`, and the checker is `record.rs`.

## Promises

A module name means that the command above repeats the check. "Once" means a one-off run that was not
kept. "Elsewhere" means that this check did not test it.

| Promise | Check |
|---|---|
| P1: only published bytes play, and none of a key known to be revoked | Every record. `faults`: a viewer pinned to each of 16 malicious behaviours. Once: revocation with a blocked pipe, and with a paused viewer |
| P2: strict order, explicit gaps, no replay of another broadcast | Every record, and `sessions` |
| P3: a fork marks every honest relay and viewer within 10 s, also if unwatched, ended or across a partition. The mark survives restarts, and a revocation clears it | `keys`, `partitions`. Once: a second key, two real encoders, offline verification of the proof; 200 relays, 40 dropping control records, last of 200 viewers at 127 ms |
| P3: rotation, `kill -9`, lost state and clock steps never mark a channel | Once: 22 kills at random times; clocks 1 h off; steps of up to 4,030 s |
| P4: `saved` means three true domains, and a cold client fetches every byte after crashes | `faults`: 12 relays, 4 channels, 28 viewers, and 12 kills, pauses, drains, emptied or corrupted disks and malicious turns aimed at sources, push homes and ackers. Three seeds. Once: four of five holders malicious; a domain down for 10 s; the roster grown from 8 to 20 |
| Fewer than three domains: stream on, report "not saved", exit 1 | `sessions`. Once: 2 relays; 6 relays in one domain |
| A denied relay is expelled | `keys` |
| Expired keys leave the archive verifiable; revoked ones leave it fetchable and unplayable | `keys` |
| Every byte of a recording is checked | Once: 1,460 bit flips, 166 truncations and 2 appends each exit 3 with no output |
| P5a: `live` implies a lag of at most 5 s, whatever the viewer's clock | Every record, and `clocks` |
| P5b: with an honest path a viewer is live within 5 s, and failover loses no byte | `faults`, `partitions`. Once: all five homes killed or paused; 27 of 30 relays killed or paused; a random relay killed, paused or restored every 0.35 s |
| P6: a revocation arrives within 10 s, also after a partition or from a machine with a wrong clock | `partitions`, `clocks`. Once: 200 relays, 40 dropping control records, last of 200 viewers at 171 ms |
| P8: any one honest relay is enough | `faults`, `partitions`. Once: one honest relay of five, against 8 sets of behaviours |
| `--input` carries any bytes, and a waiting viewer gets the first one | `sessions`: 0 B, 1 B, 20 MB at once, idle input, a slow reader. Once: 200 MB |
| `--from` rewinds, catches up and ends | `sessions`, `keys` |
| Bad input gives one clear line and the documented exit code | Once: about 20 wrong commands; dead and paused networks; 67 re-saved forms of the network, key and relay files, with no silent misread |
| Raid notices, RTMP across a revocation and an absent encoder, the demo | Once |
| P7, two-hour retention, power loss, a full disk, closed admission, the browser player, resource limits and speed | Elsewhere |

## Findings

No run output a forged, altered or reordered byte, marked a channel falsely, or lost a saved segment
within the promised number of failures.

| | Observation | Cause | State |
|---|---|---|---|
| 1 | `live` was logged at a lag of 20 s, alternating with `stalled`, whenever a backlog drained | Lag was judged at the newest queued part | Fixed |
| 2 | `lag_ms` was 0.2 to 0.6 s for parts written 23 s late to a slow reader | Computed on queueing | Fixed |
| 3 | A 3 MB burst reported honest relays for replay 44 times | A trailing standby counted as a replay | Fixed |
| 4 | A pinned viewer was live 8.1 s after a restart of all relays, with a gap | See 14 | Fixed: any relay proxies a fetch |
| 5 | A rewind just after a revocation played nothing for 7 s | Probably retries for the segment of 6 | Fixed: 2.3 s |
| 6 | A fetch across a revocation failed as unreachable | Homes dropped the segment that it cut short | Fixed |
| 7 | A viewer that joined during idle input started 20 s back | Empty parts did not advance the join position | Fixed |
| 8 | A fetch of the head sequence called it never published | The segment was unfinished | Fixed: it waits |
| 9 | `status` and `verify --network` never returned from an unsynchronized relay | No deadline | Fixed |
| 10 | The last running relay served nothing after a pause of 1.5 s | It waited for a neighbour | Fixed. After a restart it still waits, as documented |
| 11 | `--events identity.key` truncated the identity key | No guard | Fixed |
| 12 | A viewer started between two broadcasts also played the ended one | The new head released the old backlog | Fixed |
| 13 | `--from` never exited on a channel that had ended 35 s earlier | With no head in memory, the fetch followed the wall clock | Fixed |
| 14 | A viewer pinned to a relay that held no copy could not rewind. After a partition it was live in 6.4 to 8.9 s, with a gap | Only holders served saved segments | Fixed: any relay proxies a fetch |
| 15 | A denied relay still counted as one of three domains | Publishers did not learn of denials | Fixed |
| 16 | A pinned viewer that joined about 2 s into a broadcast waited 1.9 s instead of 0.1 s | It awaited the first segment, which its relay lacked | Fixed: 0.4 to 0.5 s |
| 17 | `key revoke` with a clock 1 h slow exited 0 and left the live key valid | The floor came from the local clock | Fixed |
| 18 | With a clock a day fast, it killed the keys delegated afterwards | The same | Fixed |
| 19 | The guide said that viewers stall while the RTMP encoder is away; `gust watch` stays `live` | An idle publisher signs empty parts | The guide now says this of the player only |
| 20 | `gust-lab equivocate` exited 0 with no proof if the first bootstrap relay was malicious | It stopped at the first relay that accepted | Fixed |
| 21 | An honest relay is reported as `rejected` for replay after a pause or a failover | Not confirmed; it seems to forward the old backlog of a new upstream | Open. No run lost a byte or stalled because of it |
| 22 | `status` with a clock 1 h off called a live channel offline, with no warning | The head was outside the clock tolerance | Fixed |
| 23 | A rewind logged `stalled` for an instant before `ended` | Not diagnosed | Fixed |
| 24 | After a partition, viewers lost the rest of the segment that it had interrupted | The fix for 13 accepted the shortened copy of a cut-off home | Fixed |
| 25 | A publisher that starts while 27 of 30 relays are paused or dead failed in 8 of 16 runs: it exited 1 with "no relay is reachable", or saved nothing in 25 to 45 s. Two other runs took 16 and 19 s to save. With 15 of 30 paused, or if already running, it works | Not diagnosed; discovery tries five contacts per timeout | Open |

The partition workload passed with finding 24 present, which depends on when the partition starts
and ends. One-off runs with other durations showed it, so a second workload now uses four.

One check was itself wrong. It required a true `lag_ms` from a viewer with a slow clock and no
freshness proof, which cannot know it. `clocks` now corrects that field by the clock's offset until the
first proof. P5a is still judged on the true clock.

## Behaviour that may surprise

- `gust watch` exits 1 after 5 s if it has never reached a relay. After first contact it keeps running.
- A viewer that joins a channel whose key is already revoked reports `stalled`, not `revoked`.
- A forward step of the viewer's clock gives up to 0.7 s of `stalled`, until the next proof.
- `gust fetch --from 0` fails, because the start of that range has expired.
