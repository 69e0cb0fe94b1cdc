# Independent audit

The lab's checker was written with the product, and runs its library. A model that wrote none of the
product listed the promises from the brief and the manuals, and tested them through the `gust` command
with its own recorder ([docs/audit.md](../docs/audit.md)). All figures are from real processes.

## Design

- **The oracle is the input.** A publisher's `published` events only say where parts begin. The checker
  regenerates each part from the input schedule and compares hashes, so a false event fails too. Capture
  times are the schedule's. No `lag_ms` or verdict of the product is used.
- **Fixed plans, no coordinator.** Hosts share a start time and nothing else. A relay's host therefore
  has to find out by itself whether it holds a segment.
- **Not judged:** the bytes that `gust-lab equivocate` signs; whether a vouch covered an owner's part that
  played after a revocation; relays' learning times, which are sampled once by `gust status`.

## Runs

Separate machines: 20 of two cores with 40 relays, and 4 of five cores with the clients, on a virtual
network. Up to six scenarios shared them. Round 1 had a round trip of about 3 ms; later rounds added
20 to 30 ms each way. Recovery is observed for 14 s.

| Round | Commit | Scenario | Result |
|---|---|---|---|
| Local, 12 relays | a development build | `keys` | Passed |
| | b56a10d | `outages` | No miss, but two malicious relays died of SIGHUP: recorder error 1 |
| | b56a10d | `storage` | Void: too few relays for shards, and recorder error 2 |
| 1 | c03205f | `outages`, `keys`, `upgrade` | Passed |
| | | `storage` | Void: recorder errors 2 and 3 |
| | | `overload`, with power loss | Safe; finding 3 |
| 2 | 107a1ca | `outages`, `keys`, `upgrade`, `copies`, `shards` | Passed |
| | | `mixed`, seed 1 | Findings 1, 2 and 4 |
| | | `overload` | Safe; finding 3. The power cut was scheduled too late, so this run tested only SIGKILL |
| 3 | c2a7ff2 | `mixed`, seeds 2 to 5 | Finding 1 (seed 3), 2 (all) and 4 |
| | | `overload`, with power loss | Safe; finding 3 |
| Repeat | 7e709d4 | `outages`, `keys`, `upgrade`, `copies`, `shards`, `mixed` with seed 1 | Passed |
| | | `mixed`, seed 3 | **Failed:** finding 1, in 2 of 24 rewinds |
| | | `overload`, with power loss | Safe; **missed** timeliness, finding 3 |

The repeat used the same schedules with fresh keys. Seeds 2, 4 and 5 were not repeated, for lack of time.
Every `upgrade` started on b56a10d.

In these runs no viewer received a wrong byte, an undeclared gap, stale bytes as `live`, a false mark or
a thief's part after its revocation.

## Findings of rounds 1 to 3

1. **A rewind skipped saved video, and gave the reason `restart`** (2 of 120 rewinds). It reached
   segments of a revoked key about when their vouch was published, and declared the gap 4 s or more after the
   vouch. A later rewind and a fetch returned them. The checker counts this as a safety violation.
2. **`gust watch` exited 1** if it started during a 5 s outage of all relays (17 viewers).
3. **A bandwidth overload stalled established viewers** for 18%, 2.1% and 27% of their time in rounds 1
   to 3. The goal is 0.1%. Goodput was 210 to 300 Mbit/s from honest relays capped at 640 in all, which
   also feed each other. After the 20 s outage, `--lossless` viewers mostly needed over 14 s. Each relay
   fits only five streams here, which is harsher than a real deployment.
4. **Recoveries over 5 s in `mixed`:** 12 of 360 viewers, all but one by under 1 s. The longest was
   9.2 s, for a thief's viewer after a partition.

## The first repeat

| Finding | On 7e709d4 |
|---|---|
| 1 | Open. Both rewinds skipped four saved segments, 2.5 and 4.3 s after the vouch. No data was lost |
| 2 | Fixed by f79a25e. No viewer exited |
| 3 | Open. 8 of 40 established viewers stalled, for 6.2% of the cohort's time. Goodput was 230 to 300 Mbit/s. After the power loss, recovery took 1.7 s at the median and over 14 s for some `--lossless` viewers; one fetch of eight took 12 s; 2 of 32 relays answered `gust status` as busy; both running publishers had not exited 15 s after their input ended |
| 4 | Not seen in 144 viewers |

| Outside `overload`, the worst case | Seconds |
|---|---|
| Live again after all relays were paused, starved, restarted or partitioned | 3.7, 0.8, 4.3, 4.2 |
| Age of a part released as `live` | 4.6 |
| Revocation at a viewer, and mark after a fork | 2.1, 1.2 |
| Fetch after the loss of every plain holder and three other relays | 1.6 |
| Time not live during the rolling restart | 0 |

## Forty relay machines

Each relay now has its own machine of two cores. Eight machines of six cores run the clients, and the round trip is
50 to 60 ms. Up to five scenarios share the machines, whose speeds can differ by a factor of two.

The history of a run at c6bc898 was lost, so its figures are as its recorder's author reported them, and its client
machines and delays are unknown. The last viewer was live 5.0, 4.8 and 5.9 s after three restarts of all relays, 3.2 s
after a pause, 2.2 s after a partition, and at once after a loss of 40%. It found:

5. **Stale video was `live`.** After a gap, an empty idle part made a pipe viewer say `live` before any new media.

At ea5d453, `keys`, `mixed` (seed 3), `copies`, `shards`, `vouches` and `upgrade` passed. `outages` and `overload`
were safe, and missed timeliness:

- After a restart of all relays, 4 of 240 viewers needed over 5 s, and the last 8.3 s. After starvation one needed 6.3 s.
- In the overload, goodput was 239 Mbit/s and established viewers were not live for 0.8% of their time. When demand
  fell, 20 of 24 waiting viewers were not live within 5 s. The power cut came 1.2 s early, which voids that part.

## Reading the storage changes

Reading suggested five ways to lose released segments. Each was tried with the `gust` command at ea5d453, on one machine.

| Attempt | Result |
|---|---|
| Renditions, segments of several stripes, 5 s keys and a killed publisher; then release, revocation, a restart and the loss of all their homes (14 of 30 relays) | Exact bytes and frames |
| A vouch made after spreading; then the loss of every home | Fetched |
| A publisher that is killed and never returns, a revocation, and the loss of every home | Every spread segment fetched |
| The same as the second on separate machines, with malicious relays: `vouches` | Passed |
| One domain has 22 of 26 relays and loses its disks: `domain` | **Finding 6** |

6. **Saved video was lost with one failure domain**, in two of three channels, while honest ackers were running.
   They had released their copies for shards that were nearly all in that domain. 0.4.0 passes.

## Video, and an overloaded machine

At 5c235fa, an RTMP stream stayed live and its highest rendition whole while its transcoder was paused, starved or killed.

7. **A pause of the publisher silently removed the media up to the next keyframe** from the output of `gust verify`,
   which exited 0: 6 or 12 of 1,050 frames, in all 8 runs.

`mixed` then ran with the unseen seeds 6 and 7 on one machine whose load exceeded its cores. The recorder was up to
0.9 s late, so lags just over 5 s and timeliness cannot be judged. Both runs failed:

- Finding 5 recurred twice, for under 0.1 s, although ea5d453 had a fix. That fix covered unread media, and not
  media that had yet to arrive.
- Five fetches and three rewinds left out saved segments as `revoked`, and said so. Each ran between a revocation and
  the arrival of its vouch: seven before `gust key revoke` had returned, and one 0.7 s after a partition healed.
  P1 requires that, and every later fetch and rewind was whole, so these are not violations. The checker does not see
  when a vouch arrives and still reports them.

8. **Input that had waited was `live` at an age of 9 s**, in five channels whose publisher had been paused. The likely
   cause is a [known limit](input-age.md): the starved source wrote its backlog with pauses.

## State of the findings

**The repeat on the final commit did not run**, for lack of time. The last run on separate machines is that of ea5d453.
Single cases were rerun once on one machine at f488617, where a rolling upgrade of 12 relays from ea5d453 also passed.

| Finding | At f488617 |
|---|---|
| 1 | Fixed by 78042ff. Its seed passed at ea5d453 |
| 3, 5 and 8 | Open, and not rerun |
| 6 | Fixed by 93ca8fd. `domain` passes |
| 7 | **Open.** 4228514 ignores the discontinuity flag, but 12 frames were still missing in both runs. The likely cause is that the sequences which the pause skipped count as a gap |

## Records and indexes

Another model that wrote none of the product audited the readers that decide by broadcast records and indexes. The fixed plans
have one or two shows a channel and no standby, so it wrote `audit.shows`. Every 16-byte word of input names its run and offset,
and the publishers' events say what was saved. All runs were on one machine: three cores that other work shared, debug builds,
128 kbit/s a channel. Their times are therefore no measurements.

| Promise | Check |
|---|---|
| A save has receipts from three domains, and a publisher's exit 0 means that all is saved | `receipts`, `exit 0 means saved` |
| Output is the channel's own input, in order, and never a revoked thief's | `bytes`, `no revoked video`, `verifies` |
| Saved video can be fetched after the faults | `saved is fetched` |
| A fetch names what it omits, truthfully, and writes output only with exit 0 or 4 | `omissions are named`, `reason is true`, `output iff 0 or 4` |
| The default fetch is the newest show, and a complete recording lacks nothing | `last show is newest`, `complete is true` |
| A confirmed list has every registered show, and no close precedes saved video | `list is complete`, `saved show is listed`, `close is true` |
| `live` is fresh, and a confirmed `offline` is not a running show | `live is fresh`, `offline is true` |
| A file or rewind plays all saved video, or declares a true gap | `gap is declared`, `gap reason is true`, `no gap over saved video`, `exit 0 is whole` |
| Honest encoders are not marked, also after a takeover | `no mark` |
| Finished shows exit 0 with a fifth of the relays gone, and nothing hangs | `... succeeds`, `command returns`, `relay leaves` |

Eight defects injected into a recorded run were each detected.

| Seed | Relays | Relay faults | Publishers | Build | Result |
|---|---|---|---|---|---|
| 1 | 10 | None | Crashes, outages, standbys, revocations, lost state | Before the fixes | Passed |
| 2 | 15, 3 malicious | Killed, paused, emptied, replaced | The same | Before | Finding 9 |
| 3 | 25, leases of 24 s | A fifth gone; emptied, restored | The same | Before | Finding 10 |
| 4 | 10 | None | Thieves, expiring keys, empty and short shows | Before | Recorder error 5 |
| 5 | 10, 2 malicious | A fifth or all killed | Standbys | Before | Findings 9, 11 and 12 |
| 6 | 15, 3 malicious | Partitions, restored | Crashes, outages, thieves, expiring keys | Before | Finding 10; the limit below |
| 7 | 25, 5 malicious | A fifth cut off; restored, replaced, all paused | All but standbys and short shows | Before | Passed |
| 5 | 10, 2 malicious | A fifth or all killed | Standbys | 9 to 11 and 14 fixed | Finding 16 |
| 2 | 15, 3 malicious | Drawn from all | Drawn from all | 15 fixed too | Passed |
| 10 | 10, 2 malicious | Emptied, a partition | Standbys, crashes, thieves | 3eb581f3, with all fixes | **Failed:** findings 17 and 18 |

In all: 1,084 publisher runs, 7,650 saves, 3,543 fetches, 592 rewinds, 378 files, 1,203 status queries, 630 lists, 82 revocations and 35 relay faults.
No saved segment was lost, no wrong byte was returned, and no command hung. Single scripts added 135 shows of one channel, the loss of all five
holders, key commands on an overtaken primary, 133 returns of a primary during a takeover, and an upgrade from 5733399f.
That release's store, spool, recordings, keys, vouches and link all opened whole.

| Finding | State |
|---|---|
| 9. A rewind dropped a standby's first part as `broken_link` once the primary had uploaded the preceding sequence | Fixed by 5887b8bc |
| 10. A crashed show stayed open for good if the next run also stopped before a read quorum: 10 shows in two runs | Fixed by 9d8655e1 |
| 11. A paused primary continued its show after a standby's, so the default fetch exited 0 without the newest video | Fixed by b271c04d |
| 12. A standby with the same exported key was taken for its primary, whose backlog was then "never published", with exit 0 | Fixed by 3eb581f3 |
| 13. A range from a show that 5733399f ended to a later one exits 4 as "not closed" | **Open.** Its test needs that release's binary |
| 14. The file of `--record` kept the headers that conflict with the standby's, and verified as a whole show | Fixed by f8f8e9f1 |
| 15. A primary that reached substitutes in the second after a standby's first part forked the channel: 3 of 61 returns | Fixed by d2172501: 0 of 72 |
| 16. After a takeover, a file exits 0 without the rest of the primary's last segment, which the primary saves on its return | **Open:** `file-omits-end-of-overtaken-segment.py` |
| 17. In a partition, a standby with the same exported key published a registered show of 12 s, and the killed primary restarted on the other side. Two rewinds there declared `restart` over that show, and exited 0 | **Open.** In three scripted attempts, with both kinds of key, the rewinds waited instead |
| 18. A file declared `restart` over a primary's backlog of 13 segments, which was then saved, and exited 0. Its key was revoked 11 s later, just as the last show ended | **Open,** and seen once. By then that video was revoked, so only the reason may be wrong. Without a revocation such a file exits 4 |

Most findings involve a standby, so more are likely there.

A show that begins on the smaller side of a partition is saved but not registered. Seven default fetches and a rewind on the larger side exited 0
without it. That follows from the read quorum, and the checker accepts it only during the partition.

The plan `mixed` ran once before finding 12 was fixed, with 12 relays and 60 viewers, and had no safety violation in 32,853 checks of bytes. One save of 1,620 took 10.7 s.
Two rewinds exited 4 after an `unknown` gap that a killed publisher had left. The checker now accepts exactly that, and rejects exit 0 after such a gap.
**Three of its four thieves never started**, because `gust publish` now waits up to 20 s for an encoder with an open record. `mixed` therefore
fails `publisher starts`, and by their schedule so may the thieves of `keys`, which did not run. Both need a thief that does not wait.

Not exercised: overload, real bitrates, separate machines, power loss, clock steps, retention, full disks, raids, renditions, browsers, ingest
protocols and seed lists. Shards existed in two runs, but no run erased every plain copy. Leases lapsed in at most two runs, and no check looks at them.

## Errors of the recorder

1. Processes shared a process group, and stopped ones got SIGHUP when it was orphaned. Each now has its own.
2. A fetch range included the unsaved last segment of a killed publisher. Once its holders are erased,
   that fetch exits 1, as documented. The range now ends a second earlier.
3. `gust fetch --no-proxy` also succeeds at holders of shards, so the probe for holders erased 26 of 32
   honest relays. `storage` was split into `copies`, which has no shards, and `shards`, which looks for
   the input's frames in the relay's segment files.
4. A viewer's exit code 1 was first reported as a false `ended`. It is now a timeliness miss.
5. `audit.shows` gave a channel's thieves one state directory, so each vouched for the revoked video of the one before. Each now has its own.
