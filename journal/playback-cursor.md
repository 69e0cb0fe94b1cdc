# One playback cursor

## The problem

A file, pipe or rewind decided what to skip from timers and flags: a hole timer with five timeouts, backlog notices with
their own expiry, a second pass over revoked ranges, and seven `enter_*` rules in the timeline, four of them triggered by
the stall reason that is shown to the user. They skipped saved video or waited five minutes. Of 15 new tests on real
publishers and relays, 13 failed on that code. In 600 model seeds, 26 had a viewer that failed or never ended after the network had
recovered, and one a rewind that ended early.

Counting requests showed a second problem. During a 25 s outage of its publisher, each file viewer sent 1,128 listing
requests to 20 relays (simulated, 40 viewers).

## The design

- The **catalog** holds what the streamer signed: records, and the highest header of each broadcast. One question,
  "is there video between these positions?", replaces the entry rules.
- The fetch reports a **hole** with a reason, the shared table gives the reaction, and `wait.rs` only chooses a timeout.
  A timeout runs only while something playable follows the hole. That alone replaced the second pass over revoked ranges:
  a revoked tail is simply not skipped until later video exists, so a late vouch is still found.
- The timeline has one `Mode` in place of five flags, and a `Playhead` that owns the position and the gaps.

## Where records come from

| Option | Result |
|---|---|
| A read quorum for every decision | 19 dials for each viewer, 14 of them to the same registrars. Kept only for rewinds into files and pipes, which people start one by one |
| Relays push records down the live feed | Needs no request, but the close of a broadcast is signed a second after the next one begins, so it would still come too late for the decision. Reads remain necessary after an outage. Not built |
| The viewer's five control relays | Every relay has every record, so the load spreads as the control links do. Chosen. The flood can take seconds, so a fetch also asks the holders, which get a record with each receipt |

## Passing a restart without waiting

The records that close a broadcast arrive seconds after the next one's first part. Waiting for them would delay every file at
every restart, and labelling the gap `unknown` would be wrong for the common case, a crash and restart. So a file passes at once
if the new broadcast links to its last part, remembers the range, and checks it at the signed end. A takeover by a standby fails
that check and exits 4, as a fetch of the same range does.

The first version also passed an unlinked restart if the records showed no whole segment in between. That lost the rest of a
segment that was being played from the archive, because "was I watching then?" compared the interruption with the last release
instead of with the position's own time.

## How long to wait for pending video

| Rule | Model seeds of 300 with a viewer that never ends |
|---|---|
| 5 minutes from the channel's last activity, or 10 s if the broadcast is open and another follows | 9 |
| 10 s if another show began after the broadcast's last record and did not sign it again | 2, both with a restart that signed `Pending` for segments that it did not have |
| The same, and a restart abandons what it does not have and signs again what it still uploads | 0 (other seeds) |

A closed record says nothing about whether its signer is still uploading. The time of its last signature, compared with the
start of the next show, does.

## Connections during a publisher's outage

Seconds from the end of a 15 s outage of the publishers until a file is live, for 451 viewers in 12 simulated runs with a fifth of the relays malicious:

| Design | p50 | p90 | Requests of a viewer in a 25 s outage |
|---|---|---|---|
| Before: a wide search that polls | 2.52 | 3.67 | 1,128 |
| No fetch until a header or record shows a backlog | about 0.2 s later | | 5 |
| Idle connections to the holders | 2.69 | 4.16 | 14 |
| One search, then the holders only announce what they store | 2.54 | 3.82 | 100 |

The uploads begin about a second before the live feed resumes, so only a listing that is being watched finds them in time. Idle
connections also made recovery from a partition worse (6 of 189 viewers over 5 s, against 1) until failed holders were dialled
again at the start of the search. With the last design, recovery from a 30 s partition (p50 2.95, p90 3.92 against 2.88 and 3.93) and from a
power loss of all relays (2.69 and 3.76 against 2.74 and 3.85) is as before. Runs with players only gave identical figures.

## The start of a rewind

A rewind waited up to 2.5 s for silent relays that might know of a revocation. No revocation affects a segment that the identity
key has indexed, so those play at once, and an exported key's play as soon as a read quorum has answered.

On 20 real relays (debug build, one busy host), with a random four paused, ten rewinds of two ended shows wrote every byte and exited 0.
The first part took 0.9 to 1.1 s in nine and 2.1 s in one, and the exit 1.0 to 2.5 s. Most of the first second is the wait of 0.9 s for
the control links' records, which every session has.

## What it did not achieve

The code is not smaller. The cursor and the timeline have about 3,700 lines, against 2,600 before. Reading records, the catalog and
the check at the end are new work, and the rules for raids, keyframes and wrong clocks all remain.

The 10 s after a later show is a real trade-off. In about 2 of 1,000 model seeds the earlier encoder is still running and uploads later
(seeds 86, 10976 and 11015). The file then has an `unavailable` gap and exits 4. Waiting for it would cost every file 5 minutes after
each killed encoder. Seeds 310575, 310847 and 311877 had a viewer that passed a saved part without a gap. They are not traced.
