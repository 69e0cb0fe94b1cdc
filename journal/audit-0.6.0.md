# The audit before 0.6.0

A model that wrote none of the product listed what the brief and the manual promise, and checked the features that
[the earlier audits](independent-audit.md) had not seen. It added `audit.video`, `audit.trials` and the directory's checks ([docs/audit.md](../docs/audit.md)).

All figures are from real processes, each in a network namespace of its own, without added delay. Up to four runs shared four cores with compilers,
so a missed deadline says little, and a met one is no measurement. Release builds of 12aff010 ran, except where a row says "debug".

## Promises

| Promise | Check |
|---|---|
| Only the streamer's bytes play, in order, with explicit gaps, and none of a key that is known to be revoked. With 50 ms parts, part deltas and fast joins | `keys`, `mixed`, `outages`, `shards` |
| `live` means at most 5 s old. A viewer with an honest path is live within 5 s | The same, and the browser of `audit.video` |
| A proof and a revocation arrive within 10 s. Honest encoders are not marked | `keys`, `mixed`; `audit.shows`, `standbys`, `resumptions` |
| Saved video outlasts lost, restored and damaged disks, and relays that keep leaving | `audit.shows`, `shards`, `departures` |
| After a publisher's exit it outlasts the loss of a fifth of the relays plus two | `loss_at_exit` |
| Fetches, lists, status, files and rewinds say what the records and indexes say, or exit 4 | `audit.shows` |
| A lapsed lease never turns "unknown" into "none". Nobody has to act when relays are replaced | `audit.shows --lease`, `replace-every-relay.py` |
| With 12 of 60 relays absent, status and the default fetch are right within 5 s | `absent_fifth` |
| RTMP and SRT lose no picture unless the encoder disconnects, and WHIP warns. No output has a damaged picture, also coalesced as a file or HLS | `audit.video` |
| A browser plays by WebTransport alone, through failures of relays | `audit.video` |
| A directory shows only listed, fresh and unrevoked shows, and all that are live. An audience estimate is within a factor of two | `audit.shows`, `audit.video` |
| A quota covers the relay's traffic. A relay without storage or credit signs no receipt, and serves what it has | `quotas`, `audit.shows --volunteers` |
| A peer of another protocol is told to upgrade | Once, with 0.4.0 |

## Results before the fixes

| Run | Result |
|---|---|
| `audit.shows`, seeds 21 to 29 (the first two debug), 10 to 30 relays: 1,428 publisher runs, 9,110 saves, 3,977 fetches, 930 files and rewinds, 1,173 status queries, 1,732 directory reads | No wrong byte, and no saved segment lost. Findings 1, 2 and 4 |
| `keys`, `shards` | Passed |
| `outages`, `mixed` | Safe. 5 of 21 viewers needed up to 6.9 s after an outage, and 1 save of 2,342 took 10.1 s |
| `audit.video`, four runs (one debug), 171,000 decoded pictures | No damaged or reordered picture, and no undeclared gap. Finding 3. The oldest live picture was 4.7 s old. Audience estimates were 1.0 to 1.25 times the truth |
| `absent_fifth` | 90 of 90 status queries and fetches were right. The slowest took 0.3 and 1.1 s |
| `replace-every-relay.py` | 255 of 255 fetches complete, no gap and no stall. The slowest join by an old link took 0.2 s |
| `quotas` (debug) | The charge covered the IP bytes. A fetch of 15 MB from exhausted holders took 39 s, at their capped rate |

Four earlier fixes were attacked for over 30 minutes:

| Fix | Attempt | Result |
|---|---|---|
| [Repair among departed relays](silent-relays.md) | `departures` with 23 (debug) and 40 relays. Restarts erase what holders remember | Five or more copies after each of 16 rounds |
| [Spreading before the exit](spreading-before-exit.md) | `loss_at_exit` with 15 (debug), 20, 26 and 40 relays, also right after an outage | 24 of 24 shows whole, and listed as closed |
| [Unknown heads](unknown-head.md) | `standbys`, honest (debug) and with a malicious fifth | 0 of 153 standbys signed. But see finding 4 |
| One protocol | Clients of 0.4.0 and of this release against the other's relays, and against a mixed network | Each names the cause. The mixed network exits 1 or 4 for the new client, and the upgraded one returns the exact bytes |

## Findings

| | Observation | State |
|---|---|---|
| 1 | After a restored state directory and a revocation, a newer key stated saves that it did not vouch for. Every fetch of that show exited 1 and blamed silent relays | Fixed by be71d656 |
| 2 | A directory showed an unlisted run's title on the entry of the killed show before it, for up to 50 s | Reduced by be71d656, from 227 of 2,766 entries to 2 of 471. It remained if that run started within 5 s of the listed show's last header. That was fixed after the audit, and tested only in virtual time |
| 3 | SRT lost video in an outage of 2 s. The handshake gave the encoder 120 ms to keep packets, not the documented 3 s | Fixed by 92e33d41. Seven outages then lost no picture |
| 4 | A paused primary resumed beside its standby. Both waited 12 s, started within 0.2 s, and marked the channel. 3 of 192 if the primary misses two of ten relays while two restart, and 0 of 192 if it misses none | Fixed by abbeccbf: 0 of 288 (debug). A tie within a round trip remains a known issue |
| 5 | A primary that begins a new show after a standby has run keeps the standby's title: 2 of 463 entries | Fixed by 2069a541 |
| 6 | A show that ends within seconds of a pause stays in a running directory for up to 50 s, as after a crash | Open. It is late, and within the documented age of a header |
| 7 | A fetch calls a sequence "never published" if its publisher was killed before the first receipt and another encoder has followed. A later run then saves it: 3 of 11,556 reasons | By design: no registered broadcast has it. The checker counts it as a limit |
| 8 | After six restarts of all relays within 110 s, Chromium was still stalled 45 s later. After the first two it was live in 2 s, in another run | Open. The likely cause is its delay of failed WebTransport dials, a known issue that named only long outages |
| 9 | After 40 short shows and a revocation, `gust fetch --show` of one before the newest 32 notes that the following sequences have no vouch. They have, and a fetch of the range returns them | Fixed after the audit, and tested only in virtual time. A show with a revoked record called every sequence of a later show revoked, and now only those that it counts itself |

Findings 1 and 2 needed two events of one channel in a row, which fixed plans do not have. Finding 3 needed a real libsrt and an outage longer than its minimum of a second.

## The repeat after the last fixes

Debug builds checked each fix as it came. With long parts (8bbf0fa3), `audit.shows` passed through outages, and `mixed` was safe. There 27 of 2,333 saves took just over 10 s,
and one channel's viewers waited 15 s for a restarted publisher that saw a thief's links.

A release build of e159984f then ran with the unseen seed 41. It lacks the last change of the product, 7b2d99a0, which bounds joined parts, and the player's last build.

| Run | Result |
|---|---|
| `keys`, `loss_at_exit`, `audit.video` with SRT and WHIP | Passed |
| `absent_fifth` | 90 of 90 right. The slowest status took 0.6 s, and the slowest fetch 1.1 s |
| `resumptions`, on the seed that had failed | 0 of 96 marked |
| `mixed` | Safe. 2 of 2,336 saves took up to 11.5 s, and 2 of 36 viewers missed their 5 s by under a second |
| `audit.shows`, twice: 271 publisher runs, 1,434 saves, 747 fetches | **Failed.** No wrong byte and no lost segment, but finding 9, and the rest of finding 2. In 12 further entries a thief's show had the owner's title, which an older key cannot replace |

## Errors of the recorder

- The barcode changed the pixel aspect, so the page read the wrong columns.
- An encoder's clock starts after its handshake, which a paused publisher delayed by 2 s. Lag now counts from the encoder's lowest.
- After a freeze of 1.9 s, the page's recorder ran before the player's timer and saw `live` at 6.3 s. The first sample after a freeze is now skipped.
- Warnings about lost input are in the log, once for each connection, and not among the events.
- `offline is true` took an overtaken primary's unregistered second show for its first.
- Not corrected: the checker reports disputed fetches after a fork across a partition, which is by design, and exit 4 beside a killed standby's unclosed part.

## Not exercised

Separate machines, wide-area delay, overload, power loss, clock steps, the two hours of retention, full disks, raids, renditions, Firefox and WebKit,
RTMPS, a quota over days, and audiences of more than four viewers. The directory's event stream and thumbnails were not read.
