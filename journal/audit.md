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
| 21 | An honest relay is reported as `rejected` for replay after a pause or a failover | A relay forwards a part whenever it first receives it, however late | Fixed: only a part that the same relay pushed before is reported |
| 22 | `status` with a clock 1 h off called a live channel offline, with no warning | The head was outside the clock tolerance | Fixed |
| 23 | A rewind logged `stalled` for an instant before `ended` | Not diagnosed | Fixed |
| 24 | After a partition, viewers lost the rest of the segment that it had interrupted | The fix for 13 accepted the shortened copy of a cut-off home | Fixed |
| 25 | A publisher that starts while 27 of 30 relays are paused or dead failed in 8 of 16 runs: it exited 1 with "no relay is reachable", or saved nothing in 25 to 45 s. Two other runs took 16 and 19 s to save. With 15 of 30 paused, or if already running, it works | Discovery tried five contacts per timeout | [Fixed](relay-discovery.md) |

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

## On separate machines

One machine has no wide-area delay and cannot lose power, so the check was repeated at `777813a` with
new workloads and a new checker. The scripts are tied to the test machines and are not in the
repository. All figures are from real processes in release builds. Each repeat gives the state of the
findings at its commit; [the last](#repeats-after-030) gives the present state.

### Method

A network with granted admission was set up as `docs/networks.md` and `docs/operators.md` say: 20 relays
on 20 virtual machines in nine domains, and six client machines. Three sites had emulated round trips
of 70, 120 and 180 ms, 0.1% loss and an MTU of 1,500. Traffic passed through tunnels that used the
machines' own cores, and processors differed between machines.

Each run lasted 262 s, with eight 2 Mbit/s channels, 528 viewer sessions and over 200 cold fetches.
Four relays ran `gust-lab relay` and rotated through all 16 behaviours; one of them was honest for
the first 35 s. Every channel had one to three malicious homes.

| Second | Fault |
|---|---|
| 22-84, 132-178 | Every 3 s, an honest home is killed, paused, drained or emptied for 2 to 11 s |
| Throughout | Three channels rotate keys every 7 to 30 s. One publisher is killed four times |
| 32, 44 | One machine loses power, and another is paused for 12 s |
| 45, 170 | `gust-lab equivocate`. A revocation clears the first fork |
| 50, 180 | A live publisher's keys are revoked |
| 70 | 90 cold viewers join one channel in 3 s |
| 90-120 | One site is cut off. A thief publishes there while the key is revoked elsewhere, and a duplicated encoder starts there |
| 152-167 | Packets from one site to another are dropped in one direction |
| 186-191 | Every relay loses power, with one publisher that never returns |
| 222 | Two honest homes of that channel lose their disks. Each site then fetches every channel whole |

Publishers get numbered blocks from a fresh seed. The harness hashes and timestamps each viewer's
output as it reads it, and the checker regenerates the blocks. Lag is measured from the input schedule,
not taken from `lag_ms`. Recordings and proofs are verified by a second implementation, written from
`docs/log-format.md` and `docs/storage.md`. Datagram probes and heartbeats measure when each fault
held. The checker caught each of 16 doctored records, which cover P1 to P7.

### Results

Run 1 gave each relay one core, and those machines reached 86% CPU with the harness's polling. Runs 2
and 3 gave them two, and reached 61%. Each run had new keys, and so other homes and fault targets.

| Promise | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| P1, P2: wrong, revoked or reordered bytes, or silent gaps, in 4.6 to 4.7 GB played | 0 | 0 | 0 |
| P3: fork to the last viewer's mark | 2.2 s | 1.8 s | 1.7 s |
| P3: to the last relay's, polled each second | 2.8 s | 2.0 s | 2.3 s |
| P3, P6: false marks, and records forgotten after a restart | 0 | 0 | 0 |
| P4: saved segments fetched intact, counting repeats | 4,397 | 5,506 | 5,530 |
| P4: saved segments lost | Two channels unchecked (27) | 0 | 0 |
| P4: slowest fetch of six segments | 5.5 s | 4.6 s | 5.5 s |
| P4: slowest save | 7.0 s | **Over 10 s** (31) | 2.9 s |
| P5a: highest lag while `live` | 4.6 s | 4.7 s | 4.8 s |
| P5b: time with an honest path and not live (28 to 30) | **4.0%** | **0.55%** | **0.45%** |
| P5b: parts lost with an honest path | 0 | 0 | 0 |
| P6: revocation to the last viewer | 2.2 s | 1.8 s | 1.7 s |
| P6: to the last relay, polled each second | 4.6 s | 3.3 s | 3.3 s |
| P7: growth of the streamer's traffic | 1.00 | 0.98 | 0.95 |
| P8: unanswered `status` requests to one running honest relay, of over 8,000 | 0 | 0 | 0 |

For a node that was cut off or down, P3 and P6 count from the start of its next 10 s of connection.
The polling may itself help two branches to meet. Two-hour retention, a full disk, wrong clocks, RTMP
and the browser player were not tested here.

### Findings at `777813a`

| | Observation | Seen | State |
|---|---|---|---|
| 26 | During a partition, `gust fetch` says that segments "were never published" although three domains on the publisher's side have saved them | Every run | Fixed by `ca32a58` |
| 27 | With three malicious homes, a fetch whose range passes the signed end fails whole as "unreachable" | Every run | Fixed by `ca32a58` |
| 28 | Some viewers are live only 5 to 8 s after all relays return, and up to 6 s after a partition heals. They play the backlog first. With one core it took up to 13.5 s | Every run | Reduced; see [the latest runs](#repeats-for-030) |
| 29 | During the one-way cut, a relay that reached both sites gave its pinned viewers almost nothing for 15 s | Run 1, perhaps overload. One stall of 0.5 s in run 2 | Not seen since; one core was not repeated |
| 30 | After all relays restart, a pinned viewer receives 4 s batches, and alternates between `live` and `stalled` for 12 to 19 s | 12 of 12 viewers in runs 2 and 3 | Fixed by `ca32a58` |
| 31 | After a home was killed, a publisher on a forked channel moved its push seven times in 11 s, and left two segments unsaved for over 10 s | Run 2 | The publisher no longer judges homes on a forked channel. This workload was not repeated |

Finding 21 is common on these links: 412 to 1,236 `rejected` events a run blamed an honest relay for a
replay, and 12 to 49 for a revoked key.

The first checker was wrong in five ways, each corrected after reading the record:

- It required a gap between a thief's part and the streamer's next position, where `flush` marks the break.
- It took a `conflict` event about an already revoked key for a mark. Viewers log one and stay `live`.
- It missed that the thief and the streamer signed the same positions, which makes a mark sound until the
  revocation arrives.
- It counted the documented interruption after a revocation, here under 1 s, as a P5b violation. The
  share above still includes that time.
- It required `gust relay doctor` to pass on a malicious relay.

After run 1, a final fetch that fails on an unreachable range is repeated on either side of it, so
that finding 27 cannot hide a lost segment.

### Repeat at `ca32a58`

One run with the same timeline, fault seed and machine sizes as runs 2 and 3, and new keys. The busiest
relay machine was at 68% CPU when sampled. **It fails P5b**, and the checker reports one P2 case (33).

| Promise | Run 4 |
|---|---|
| P1, P2: wrong, revoked or reordered bytes in 4.5 GB played | 0 |
| P2: silent gaps reported | 1 (33) |
| P3: fork to the last viewer's mark, and the last relay's | 1.7 s, 2.0 s |
| P3, P6: false marks, and records forgotten after a restart | 0 |
| P4: saved segments fetched intact, counting repeats | 6,711 |
| P4: saved segments lost, and wrong answers | 0 |
| P4: slowest fetch of six segments, and slowest save | 3.8 s, 3.2 s |
| P5a: highest lag while `live` | 4.7 s |
| P5b: time with an honest path and not live (28, 32) | **0.15%**, in 26 stalls |
| P5b: parts lost with an honest path | 0 |
| P6: revocation to the last viewer, and the last relay | 1.8 s, 3.8 s |
| P7: growth of the streamer's traffic | 1.08 |
| P8: unanswered `status` requests, of 8,517 | 0 |

| Finding | State |
|---|---|
| 21 | No honest relay was blamed for a replay. 20 were blamed for a revoked key, each within a second of its revocation |
| 26 | Fixed: across the partition, a fetch says "unreachable" |
| 27 | Fixed. A range beyond a broadcast with no end marker still fails whole if a home is down, as documented |
| 28 | **Open.** Eight viewers were live 5.2 to 6.9 s after all relays returned, one 5.6 s after the partition healed, and one 6.1 s after its only relay restarted |
| 29 | Not seen. It was clear only with one core per relay, which was not repeated |
| 30 | Fixed: no pinned viewer alternated |
| 31 | Not seen. It had appeared in one run of three |
| 32 | **Open.** Revoking a live publisher's key stalled viewers 16 times, for 0.4 to 1.1 s. The new broadcast starts only with the next sequence. This is documented, but P5b has no such exception |
| 33 | Probably the checker's error. A viewer pinned to a malicious relay played all four parts of a thief's segment, and declared a gap from the next sequence. The checker also expects a gap for the fifth part of the streamer's rival segment. The check was not changed |

In 28, `gust watch` plays nothing until it has the oldest missing segment. The seven late viewers that
were not pinned were live within 0.2 s of receiving it. It was saved 1.8 to 3.6 s after the restart, and
reached them 2 to 4 s later. The code suggests why, although no experiment has confirmed it: the fetch
opens new connections, waits up to 1 s before it asks substitutes and 1 s for each slow holder, and each
retry forgets which relays sent invalid data.

#### Review of the checker

The earlier corrections were compared with the promises, independently of their author.

| Correction | As strict as the promise? | Change |
|---|---|---|
| `flush` marks a break | No: any flush or empty part excused a change of broadcast | A flush counts only if the previous key is known to be revoked. Plays and gaps must also be consecutive |
| A `conflict` about a revoked key is no mark | Yes, but such an event could erase a newer mark, and needed no fork | Both are checked |
| The thief and the streamer make a sound mark | Yes, but a relay could keep the mark for 10 s although it knew the revocation | It may not |
| The interruption after a revocation is exempt | No | It is a violation again (32) |
| `doctor` may fail on a malicious relay | Yes, but it also exempted the relay that was still honest | Exempt only once malicious |
| A final fetch is repeated around an unreachable range | Yes for saved segments, but nothing checked the union of the pieces | Each site must hold every saved part |

On the records of runs 2 and 3, the stricter checker adds only finding 32, 16 times each. On run 4 it
catches all 16 doctored records.

Two changes follow the new interface of `gust fetch`. "Not found" is a wrong answer for a saved segment
on a connected network. Exit code 3 is accepted only at a real fork, and the fetch is then repeated with
`--majority` and `--rival`, which together must return both saved branches. They did. No fetch asked for
the thief's segments where a plain fetch returned the streamer's.

### Repeats at `a873366` and `1a52ad1`

One run each, with the timeline, fault seed and machine sizes of run 4, and new keys. `1a52ad1` adds a
change aimed at finding 28. The busiest relay machines were at 65% and 68% CPU when sampled.
**Both runs fail P5b, and each fails P4 for one segment of a forked channel.**

| Promise | Run 5, `a873366` | Run 6, `1a52ad1` |
|---|---|---|
| P1, P2: wrong, revoked or reordered bytes, or silent gaps, in 4.7 GB played | 0 | 0 |
| P3: fork to the last viewer's mark, and the last relay's | 3.4 s, 4.2 s | 1.6 s, 2.1 s |
| P3, P6: false marks, and records forgotten after a restart | 0 | 0 |
| P4: saved segments fetched intact, counting repeats | 6,688 | 6,699 |
| P4: saved segments lost | 0 | 0 |
| P4: fetches that missed a saved segment which another fetch returned | **3** (35) | **3** (34) |
| P4: slowest fetch of six segments, and slowest save | 4.5 s, 3.7 s | 4.9 s, 5.3 s |
| P5a: highest lag while `live` | 4.7 s | 4.8 s |
| P5b: time with an honest path and not live (28, 32) | **0.17%**, in 31 stalls | **0.17%**, in 28 stalls |
| P5b: parts lost with an honest path | 0 | 0 |
| P6: revocation to the last viewer, and the last relay | 1.4 s, 3.7 s | 1.6 s, 3.3 s |
| P7: growth of the streamer's traffic | 0.99 | 1.04 |
| P8: unanswered `status` requests, of over 8,400 | 0 | 0 |

| Finding | State |
|---|---|
| 21 | An honest relay was blamed once for a replay in run 5, and once in each run for a broken link, as the duplicated encoder's branches met |
| 28 | **Open.** After all relays returned, 15 viewers took 5.2 to 7.7 s to be live in run 5, and 12 took 5.2 to 8.1 s in run 6. These single runs show no clear gain from the change. The slowest viewer, on the channel with three malicious homes, waited 2.8 s in the middle of its backlog |
| 32 | **Open.** 16 stalls in each run, of at most 0.8 s |
| 34 | **Open.** `gust fetch --majority` took one part of the duplicated encoder's unsaved segment instead of the complete, saved rival. It then changed branch and exited 3. `choose_segment` ranks an unbroken link above completeness, although `docs/storage.md` promises a complete branch. `--rival` returned the saved segment |
| 35 | **Open.** `gust fetch --rival` failed whole as "unreachable" at the sequence of the second equivocation, whose saved segment `--majority` returned. Not diagnosed, and not seen in run 6 |

As in run 4, no fetch asked for the thief's 17 saved segments where a plain fetch returned the streamer's,
so P4 is unchecked for them. The workload does not use `--rival-of`.

#### Second review of the checker

Before these runs, a model that had written neither the product nor the checker compared the changes of
run 4 with the promises. They hold, with two omissions, now corrected: a final fetch could pass over the
streamer's branch as well as the thief's, and "not found" was recognized only in its plural form, which
is the only one printed today. Neither changes the result of run 4.

Finding 32 stands: the streamer keeps sending and the viewers have an honest path. P3's 10 s for recovery
applies to a marked channel, and this one had no fork.

Finding 33 was the checker's error. The output bytes were all four parts of the thief's closed segment, so
the played branch had no fifth part. The check now exempts only a rival's parts beyond the end of the closed
segment that was played. It still catches five doctored forms of that session: the last part omitted, four
of the streamer's five parts played, and the gap omitted, started late or ended early. A second reader
found that it exempts only positions that the played, closed segment does not have, and is as strict otherwise.

#### Review of other changes

These were read, not run, by a model that had not made them.

| Change | Verdict |
|---|---|
| `54fc972`, limits on claims | The limits hold. **One defect:** a header enters the history before the limits are applied, so a refused one is never claimed by that relay, even if shown again. About 25 client connections can exhaust the shared budget for old headers. `docs/forks.md` now says so; the code is unchanged |
| `an_unwatched_fork_marks_…` also requires the spooled segments | Stricter. The equality could fail spuriously if both runs report one segment as saved |
| Two publisher tests expect push homes `[0, 1, 5]` | Stricter: fewer withholding homes get the push |
| The publisher's scripted relay | Stricter for revoked uploads and compromised channels. Repeated subscription answers, and slow forwarders passing a probe, weaken no assertion |
| The operator test binds `127.0.41.1` | As strict: no assertion changes. A wildcard listener could still take the port, but other loopback listeners cannot |

### Repeats after 0.2.0

The timeline and machine sizes are those of run 4. Runs 7 and 8 were made during development; runs 9
and 10 by a model that wrote no product code. Run 10 used a fault seed that no run had used. The
busiest relay machines of runs 9 and 10 were at 68% and 65% CPU when sampled. **Both fail P3.**

| Promise | Run 9, `506e7a7`, seed 1 | Run 10, `10f8ac7`, seed 11482 |
|---|---|---|
| P1, P2: wrong, revoked or reordered bytes, or silent gaps, in 4.6 GB played | 0 | 0 |
| P3: parts written after the viewer had the proof (36) | **8**, in two sessions | **9**, in one |
| P3: fork to the last viewer's mark, and the last relay's | 1.8 s, 2.0 s | 1.8 s, 2.5 s |
| P3, P6: false marks, and records forgotten after a restart | 0 | 0 |
| P4: saved segments fetched intact, counting repeats | 9,682 | 9,683 |
| P4: of those, the thief's and the duplicated encoder's by `--all-branches` | 312, 132 | 312, 129 |
| P4: saved segments lost | 0 | 0 |
| P4: fetches that missed reachable saved segments (37) | **1** | 0 |
| P4: slowest fetch of six segments, and slowest save | 3.6 s, 5.3 s | 3.1 s, 5.5 s |
| P5a: highest lag while `live` | 4.7 s | 4.7 s |
| P5b: stalls or lost parts with an honest path | 0 | 0 |
| P6: revocation to the last viewer, and the last relay | 1.9 s, 3.3 s | 1.8 s, 3.9 s |
| P7: growth of the streamer's traffic | 1.05 | 1.05 |
| P8: unanswered `status` requests, of over 8,500 | 0 | 0 |

The limit on each of these margins is 5 s, plus 0.1 s of clock uncertainty.

| Slowest return to `live` after | Run 7, `daad282` | Run 8, `1994b28` | Run 9 | Run 10 |
|---|---|---|---|---|
| Every relay lost power | 5.1 s | 3.7 s | 4.7 s | 4.5 s |
| The partition healed | 3.5 s | 4.3 s | 3.6 s | 3.1 s |
| A pinned viewer's relay returned | 3.3 s | 2.5 s | 1.4 s | 3.1 s |
| A publisher started | 1.0 s | **19.7 s** (38) | 3.7 s | 3.6 s |
| Joining | 2.6 s | 2.3 s | 3.1 s | 3.7 s |
| The one-way cut (highest lag; no stall) | 3.3 s | 2.2 s | 2.4 s | 4.0 s |

| Finding | State |
|---|---|
| 21 | An honest relay was blamed for a replay twice in run 9, and for a broken link once in run 9 and twice in run 10 |
| 28 | No violation in runs 7 to 10, with little margin |
| 32 | No violation. The output still pauses for up to 0.8 s, but the viewer can now prove that its lag is under 5 s, and stays `live`. If no broadcast follows, it stays `live` for up to 4.8 s on a frame of the revoked key |
| 34, 35 | Not seen in runs 7 to 10 |
| 36 | A viewer that is draining a backlog writes its queued parts after it reports `compromised`. The queue was purged only for a revocation. Fixed by `c5c9d8a`, after run 10 |
| 37 | Two seconds after all relays restarted, a fetch past the end of a crashed broadcast failed whole as "unreachable", with four saved segments in its range. Runs 8 and 9. Fixed by `2b1cc19`: the corresponding fetch succeeded in run 10 |
| 38 | Three viewers in the partition waited up to 20 s for the unreachable end of one broadcast while the next was live. Run 8. Changed in `506e7a7`, and not seen since |

In run 10, one publisher was cut off from all five of its homes and saved on other relays. During the
partition, four fetches on the homes' side reported its segments as "not found", not "unreachable".
That is as documented: nothing on that side shows that the segments exist.

#### Third revision of the checker

Run 7 reported three P1 and three P4 violations for `gust fetch --rival`. They were the checker's error.
The part was the 73 bytes that `gust-lab equivocate` had validly signed, and `--majority` returned the saved
segment. The checker knew only the publishers as signers.

It now regenerates that part's header and payload from the publisher's header, at the position that the
harness recorded. It accepts the part only in a fetch that asks for a branch, and in place of a saved
segment only if the other of `--majority` and `--rival` returned that segment whole.

A second reader found the replacement as strict for the promises. The publishers' parts pass the same test as
before, the one further part is compared field by field, and each site must still hold every saved part. Seven
further doctored forms of run 7 were all caught: the rival's signature corrupted, either payload under the other
header, the rival duplicated or omitted, both parts in one recording, and the saved part missing from `--majority`.

| Added check | Promise |
|---|---|
| Each site fetches five channels with `--all-branches`, after the other fetches | Every signer's saved segments, each once, in unbroken chains |
| The exit code of `gust verify` on every recording | 3 exactly if a link is broken, or a key is revoked or has equivocated |
| A recording's positions ascend, and no viewer reports `ended` early | P2 |
| A rewind starts at the requested sequence within 10 s | P4 |
| No log holds a panic | |

The timeline, seed and limits are unchanged. The records of runs 2, 5 and 6 yield the same violations as
before. The checker catches 28 kinds of doctored record: 24 apply to run 7, and 23 to run 9.

These runs still do not cover two-hour retention, a second loss after repair, a full disk, wrong clocks,
key expiry, raid notices, floods of headers, paced players, RTMP, HLS or the browser player.

### Repeats for 0.3.0

Three runs with the timeline and machine sizes of run 4, by a model that wrote no product code. `47c5ec7`
adds the fix for finding 39, and run 13 used a fault seed that no run had used. The busiest relay machines
were at 73%, 61% and 71% CPU when sampled. **Run 12 passes. Runs 11 and 13 fail P5b.**

| Promise | Run 11, `0abec75`, seed 1 | Run 12, `47c5ec7`, seed 1 | Run 13, `47c5ec7`, seed 49845 |
|---|---|---|---|
| P1, P2: wrong, revoked or reordered bytes, or silent gaps, in 4.6 GB played | 0 | 0 | 0 |
| P3: parts written after the viewer had the proof | 0 | 0 | 0 |
| P3: fork to the last viewer's mark, and the last relay's | 4.1 s, 4.8 s | 1.9 s, 2.1 s | 1.9 s, 2.1 s |
| P3, P6: false marks, and records forgotten after a restart | 0 | 0 | 0 |
| P4: saved segments fetched intact, counting repeats | 9,751 | 9,695 | 9,687 |
| P4: saved segments lost, or missed while reachable | 0 | 0 | 0 |
| P4: slowest fetch of six segments, and slowest save | 3.1 s, 4.1 s | 4.0 s, 5.0 s | 4.0 s, 3.4 s |
| P5a: highest lag while `live` | 4.7 s | 4.8 s | 4.8 s |
| P5b: sessions not live with an honest path, of 528 | **1** (39) | 0 | **2** (40, 41) |
| P5b: parts lost with an honest path | 0 | 0 | 0 |
| P6: revocation to the last viewer, and the last relay | 1.6 s, 3.6 s | 2.0 s, 3.7 s | 1.9 s, 3.7 s |
| P7: growth of the streamer's traffic | 1.02 | 1.02 | 1.11 |
| P8: unanswered `status` requests, of over 8,300 | 0 | 0 | 0 |

| Slowest return to `live` after | Run 11 | Run 12 | Run 13 |
|---|---|---|---|
| Every relay lost power | **5.4 s** | 4.5 s | **5.6 s** |
| The partition healed | 3.9 s | 3.6 s | 4.5 s |
| A pinned viewer's relay returned | 3.4 s | 1.1 s | 3.4 s |
| A publisher started | 3.5 s | 1.6 s | 2.5 s |
| Joining, from exact times | 3.4 s | 3.3 s | **5.2 s** |
| The one-way cut (highest lag; no stall) | 2.3 s | 2.6 s | 2.0 s |

| Finding | State |
|---|---|
| 21 | No honest relay was blamed for a replay. One to three a run were blamed for a broken link, and one in run 11 for an expired key |
| 26, 27, 30, 32, 36, 37 | Fixed |
| 29, 31, 34, 35, 38 | Not seen in runs 9 to 13 |
| 28 | Reduced to 39 and 40 |
| 39 | After the power loss, a pinned viewer waited 2.8 s for one saved segment of its backlog. A dripping relay was among its holders. A download stopped the polling for other holders, and the hedge timer restarted for each segment. Fixed by `47c5ec7`, with a test that fails without it. The record does not show which relay was asked, so that cause is inferred |
| 40 | Open in 0.3.0. The same symptom after that fix, on the channel with three malicious homes. A pinned viewer was live 2.2 s after the relays returned, then waited 2.1 s for a segment and stalled for 0.3 s. Two of that segment's three receipts came from malicious relays, one of them dripping. An unpinned viewer on the same machine had it 1.8 s earlier. Not diagnosed |
| 41 | Open in 0.3.0. An unpinned viewer that joined that channel 8 s after the relays returned was first live after 5.16 s. It rejected a malicious home's part after 0.6 s, and then played nothing although the publisher saved each second. Not diagnosed |

The checker passed 41 as 5.0 s: it samples every 0.1 s and starts a path just after the join, which understates
a wait by up to 0.2 s. A check of each join from exact times was added after run 13, and no check was removed.
It finds no violation in runs 7 to 12. The other margins are still sampled.

#### Promises that these runs do not check

| Promise | What is missing |
|---|---|
| P1 | Key expiry while a thief signs, and wrong clocks |
| P3 | Floods of headers, and a fork with no `status` polling, which may help branches to meet |
| P4 | Two-hour retention, a second loss after repair, and a full disk. The two destroyed homes are lost 36 s after the last save, not at once. 15 to 17 failed fetches a run are not judged, because they met an outage or an unsaved segment |
| P5 | Paced players, capped links, eclipses, RTMP, HLS and the browser player. Every viewer writes to a pipe |
| P6 | Colluding bootstrap relays: one of the six is malicious |
| P7 | Raid notices, and a crowd of more than 90 viewers |
| Scale | Any network above 20 relays, so no routing that starts above 64 |

### Upgrades

A one-machine check writes data with one build and opens it with another: relay configurations,
certificates, segments and control records after SIGTERM and SIGKILL, every kind of key, a spool with
unsaved segments, recordings, a proof, a grant file and a share link. Its 18 checks pass with `777813a`
on both sides, and it fails if stored data is deleted in between. They also pass with data written by
`777813a` and opened by `ca32a58` or `1a52ad1`, and with data written by 0.1.0 or 0.2.0 and opened by
`506e7a7`, `10f8ac7`, `0abec75` or `47c5ec7`. Data written by 0.1.0, 0.2.0 or 0.3.0 passes with `2d1ad74`, `882b3dc`
and `94fc3f7`. Data written by 0.3.0 passes with `a2f9d39`.

### Repeat at `4b53e15`

Run 14, with seed 1, was the last before 0.3.0. **It fails P4 and P5b.**

| Finding | Observation |
|---|---|
| 42 | A fetch during the partition exited 0 with a segment noted as "cut short", although the whole segment was saved |
| 43 | A pinned viewer of the channel with three malicious homes was live 3.4 s after the relays restarted, fell behind, and stalled for 0.2 s, 16 s after the restart |

This journal first gave 43 as a stall of 16.5 s. That was a misreading: 16.5 s was the age of the viewer's honest path.

### Repeats after 0.3.0

The timeline and machine sizes are those of run 4. A model that wrote no product code made these runs, and drew
seed 30295 at random. The busiest relay machines were at 64%, 76%, 78% and 69% CPU when sampled.
**Run 16 fails P5b (44). The others pass**, within 0.3 s of the 5 s limit after the power loss.

| Promise | Run 15, `2d1ad74`, seed 1 | Run 16, `882b3dc`, seed 1 | Run 17, `882b3dc`, seed 49845 | Run 18, `882b3dc`, seed 30295 |
|---|---|---|---|---|
| Violations | 0 | **1** | 0 | 0 |
| P3: fork to the last viewer's mark, and the last relay's | 2.0 s, 2.1 s | 1.7 s, 2.2 s | 3.0 s, 3.7 s | 1.8 s, 1.9 s |
| P4: saved segments fetched intact, counting repeats | 9,658 | 9,740 | 9,720 | 9,682 |
| P4: slowest fetch of six segments, and slowest save | 3.6 s, 3.7 s | 4.0 s, 4.2 s | 4.4 s, 5.3 s | 4.7 s, 3.2 s |
| P5a: highest lag while `live` | 4.7 s | 4.8 s | 4.7 s | 4.7 s |
| P5b: slowest return to `live` after every relay lost power | 4.7 s | 4.7 s | 4.8 s | 4.9 s |
| After the partition healed | 4.1 s | 3.4 s | 4.6 s | 4.0 s |
| After a pinned viewer's relay returned | 1.4 s | 0.7 s | 1.8 s | 2.8 s |
| After a publisher started | 2.4 s | **5.4 s** | 0.9 s | 0.7 s |
| After joining | 3.6 s | 2.9 s | 3.0 s | 3.6 s |
| P6: revocation to the last viewer, and the last relay | 2.0 s, 3.4 s | 1.7 s, 4.4 s | 1.8 s, 3.6 s | 1.8 s, 3.5 s |
| P7: growth of the streamer's traffic | 1.00 | 1.01 | 1.18 | 1.01 |

`94fc3f7` adds the change for finding 44, and seed 376716 was drawn at random. The busiest relay machines were at
75%, 78% and 73% CPU when sampled. **Runs 19 and 20 fail (45 to 48). Run 21 passes.**

| Promise | Run 19, `94fc3f7`, seed 1 | Run 20, `94fc3f7`, seed 49845 | Run 21, `94fc3f7`, seed 376716 |
|---|---|---|---|
| Violations | **7** | **3** | 0 |
| P3: fork to the last viewer's mark, and the last relay's | 1.7 s, 2.1 s | 2.0 s, 2.2 s | 1.9 s, 2.3 s |
| P4: saved segments fetched intact, counting repeats | 9,697 | 9,669 | 9,715 |
| P4: slowest fetch of six segments, and slowest save | 4.0 s, 3.2 s | 4.4 s, 3.7 s | 4.0 s, 3.0 s |
| P5a: highest lag while `live` | 4.7 s | 4.6 s | 4.8 s |
| P5b: slowest return to `live` after every relay lost power | **5.9 s** | **5.6 s** | 4.4 s |
| After the partition healed | **8.8 s** | 4.4 s | 3.1 s |
| After a pinned viewer's relay returned | 2.4 s | 2.9 s | 1.4 s |
| After a publisher started | 3.6 s | 0.9 s | 1.2 s |
| After joining | 3.6 s | 3.6 s | 4.3 s |
| P6: revocation to the last viewer, and the last relay | 1.9 s, 4.2 s | 2.0 s, 4.0 s | 1.9 s, 3.8 s |
| P7: growth of the streamer's traffic | 1.01 | 0.94 | 1.07 |

None of runs 15 to 21 output a wrong, revoked or reordered byte, marked a channel falsely, lost a saved segment or
called stale video live. A seed fixes only the draw of faults: each run has new keys, and so other homes and targets.

| Finding | State |
|---|---|
| 40 | Changed by `f88b8ed`: one dripped part raised the stall timeout of every later download ([fetch-latency.md](fetch-latency.md)). The record shows no requests, so that cause is inferred. The symptom recurs as 46 |
| 41 | Fixed by `fe6d67f`, with tests. In a byte stream every part is a keyframe, and each one voided the join's request before its timeout, so a withholding relay was asked repeatedly |
| 42 | The audited case is fixed by `971f014` and `fc8d029`: a fetch returns a fragment only on evidence that nothing longer was saved ([fragments.md](fragments.md)). Narrower cases in which it returns a prefix remain **open** ([security.md](../docs/security.md#storage-p4)) |
| 43 | Fixed by `a4a3ac2`: a spent repair budget kept a source that skipped parts ([repair-budget.md](repair-budget.md)) |
| 44 | In run 16 a viewer was live 5.5 s, by exact times, after a killed publisher's first new part. A viewer held a broadcast's last fragment until a 3.3 s timeout, even if it was saved, and each part released restarts that timeout. This viewer got the preceding part 2.2 s late. Six others waited the same 3.3 s, and were live in time. Run 14 shows such pauses too. **Partly fixed** by `35685d6`, which releases an endorsed fragment at once; the timeout still restarts. Not seen in runs 19 to 21, but nor was it in 15, 17 or 18 |
| 45 | **Open.** For 6 s after the partition of run 19, one honest relay took up to 5.2 s to answer local `status` requests, and one failed (P8). Its three pinned viewers with a 30 s backlog were live after 7.2 to 8.8 s. It was a home of four channels. The machine was probably saturated: at that point of run 21, the only one with a CPU record, it was 97% busy, with 0.3 of its two cores in the relay |
| 46 | **Open.** Two viewers pinned to that relay were live 5.5 and 5.9 s after the power loss. The slower waited 1.8 and 0.9 s for two proxied segments. Not diagnosed |
| 47 | A fetch in run 19 called saved segments unreachable. It ran for 0.2 s while their holders' processes were starting, and reported a refused connection. This is probably an error of a new check, which ends an outage once two relays have been started. The check is unchanged, and the case is counted above |
| 48 | **Open.** In run 20, three unpinned viewers were live 5.2 to 5.6 s after the power loss. The publisher took about 2 s to resume its push, and then saved its seven newest segments before the four oldest, which a pipe needs first. The slowest viewers of runs 15, 17 and 18 met a similar order |

#### Checks added

The checker was compared with the promises of the README and `docs/` as they changed since 0.3.0. The messages
of `gust fetch` that it parses are unchanged. These checks were added, and none was removed or changed.

| Added check | What could pass before |
|---|---|
| No returned fragment is a prefix of a segment that its publisher saves at any time | A prefix of a segment that was saved after the fetch began |
| A fetch notes as "cut short" exactly the segments that lack their last part | A fragment with no note |
| Outside an outage, no fetch calls a saved segment unreachable | That answer, if the range also held an unsaved segment |
| A fetch fails only with a message that the checker parses, never with "expired", and leaves no recording if it exits 1 | A timeout or a reworded message during an outage |

The first of them also catches 42. They add no violation to runs 9, 12 or 13. The checker caught all 26 doctored forms of run 15.

The [unchecked promises](#promises-that-these-runs-do-not-check) are as before, with 13 to 20 failed fetches a run not judged.
Nor do these runs cover a fork within one side of a partition, round trips above 180 ms, or a network of mixed versions.

### Repeats at `a2f9d39`

`a2f9d39` adds the change for finding 48: a publisher gives every offer to the oldest segments of a short backlog.
A model that wrote no product code made these runs, with the checker, timeline and machine sizes of run 21.
Seed 241382 was drawn at random. The busiest relay machines were at 68%, 80% and 68% CPU when sampled.
**Run 22 fails P4 (49), and run 24 fails P5b (50). Run 23 passes**, at the 5 s limit after the partition.

| Promise | Run 22, seed 49845 | Run 23, seed 1 | Run 24, seed 241382 |
|---|---|---|---|
| Violations | **3** | 0 | **2** |
| P3: fork to the last viewer's mark, and the last relay's | 4.1 s, 5.0 s | 1.8 s, 2.0 s | 1.9 s, 2.2 s |
| P4: saved segments fetched intact, counting repeats | 9,695 | 9,696 | 9,686 |
| P4: slowest fetch of six segments, and slowest save | 4.2 s, 5.5 s | 4.0 s, 5.3 s | 3.7 s, 3.8 s |
| P5a: highest lag while `live` | 4.8 s | 4.8 s | 4.7 s |
| P5b: slowest return to `live` after every relay lost power | 4.8 s | 4.0 s | 4.8 s |
| After the partition healed | 4.1 s | 5.0 s | **6.1 s** |
| After a pinned viewer's relay returned | 1.3 s | 1.3 s | 1.7 s |
| After a publisher started | 2.0 s | 1.2 s | 1.7 s |
| After joining | 2.7 s | 2.9 s | 3.5 s |
| P6: revocation to the last viewer, and the last relay | 1.9 s, 3.7 s | 1.8 s, 3.3 s | 2.0 s, 3.7 s |
| P7: growth of the streamer's traffic | 1.01 | 0.95 | 1.06 |

Finding 48 did not recur. That does not establish a fix, because most runs without the change met that limit too.

| Finding | State |
|---|---|
| 49 | **Open.** In run 22, the final `--rival` fetch at each of three sites lacked one saved segment. For that sequence it returned the duplicate encoder's unsaved fragment, four parts of five, noted it as cut short, and exited 3. `--majority` and `--all-branches` returned the whole saved segment, so none was lost. This is probably an error of the check, which accepts an unsaved branch under `--rival` from an equivocator but not from a duplicate encoder. The fragment also broke the recording's chain, which [storage.md](../docs/storage.md) allows only if three domains received it; that was not verified. The check is unchanged, and the cases are counted above |
| 50 | **Open.** In run 24, two viewers pinned to one relay of the partitioned site were live 5.3 and 6.1 s after the partition healed. The symptom resembles 45, but with no P8 violation. Not diagnosed |
