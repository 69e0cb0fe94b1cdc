# Soaks

## 2 h 10 min, on an early commit

Real processes at 8f77d0f, the first commit that ran end to end, in the dev profile on a busy
machine. It predates most fault fixes, so it says little about later builds.

Ten relays in five domains carried three channels (600, 200 and 30 kbit/s) with the default
retention and key lifetime. Each channel had one viewer throughout, and one of twelve others was
replaced every 5 s. After 25 and 58 minutes the relay with the most data was killed and its disk deleted.

| Check | Result |
|---|---|
| The three steady viewers | `live` throughout with no gap, across 13 key rotations and both losses |
| Fetch from the segment saved 7,200 s earlier to the head | Verified on all three channels, with the published byte count |
| Resident memory of a relay | 15 to 19 MB after one minute, 14 to 21 MB at the end |
| Disk use | Level from about 7,450 s on five of the eight relays |

Three relays were still growing, by 1 to 5 MB a minute. Copies made by repair are younger than their
segments, so those relays should level off two hours after the losses. The run was too short to
confirm that.

## 2 h 31 min, on 0.1.0

The same workload at 777813a in the release profile, on a busy machine, with the losses after 3 and 8
minutes.

| Check | Result |
|---|---|
| The three steady viewers, read at 2 h 11 min | `live` throughout with no gap, across 13 key rotations and both losses |
| Fetch from the segment saved 7,200 s earlier to the head | Verified on all three channels, with the published byte count |
| Disk use | Level on all eight relays from 8,170 s |
| Resident memory of six relays | 16 to 20 MB throughout |
| Resident memory of the two substitutes | Rose by 3.8 KB a second for each channel, then stayed at 40 to 43 MB |

The rise looked like a leak. It is the header history of a relay that is not a home, which stops at its limit of 25 MB.

## 2 h 29 min, on 0.2.0

The same workload. At 2 h 2 min the steady viewers had no gap, and fetches from 7,200 s back had the published byte counts. Disk use
levelled off. Relays held 34 to 47 MB; three were still growing by up to 4 KB a second.

## 2 h 35 min, on 0.3.0

The same workload. At 2 h 29 min the steady viewers had been `live` without a gap through 14 key rotations and both losses, and
fetches from 7,200 s back had the published byte counts. Disk use was level from 8,050 s. Relays held 38 to 49 MB. In the last
ten minutes seven were flat, and one still grew by 1.4 KB a second; its header history was probably not yet full.
Version 0.4.0 has not been soaked.
## 2 h 10 min, on ea5d453, with shards

`python3 -m audit.soak`: 30 relays, three channels (300, 100 and 30 kbit/s), and disks lost after 3 and 8 minutes. The machine was
shared, at times overloaded, and its disk was once full. Two later changes make homes keep more plain copies, and were not soaked.

Every byte that a viewer played or a fetch returned was the published one. At 7,800 s, the last two hours of each channel were
fetched in 1.3 to 1.5 s. No steady viewer had a gap; one stalled once.

| Seconds | Disk of all relays, MB | Resident memory of all, MB | Of the largest, MB |
|---|---|---|---|
| 600 | 220 | 796 | 40 |
| 3,600 | 1,260 | 1,254 | 70 |
| 6,000 | 2,092 | 1,369 | 64 |
| 6,600 | 2,297 | 1,413 | 68 |
| 7,200 | 2,505 | 1,442 | 71 |
| 7,500 | 2,593 | 1,489 | 71 |
| 7,680 | 2,601 | 1,505 | 72 |
| 7,800 | 2,596 | 1,499 | 70 |

Disk use was level from 7,500 s. Memory was level only in the last two minutes, which is too short to show that it stays so.

## 2 h 30 min at three times real speed, on d3b0c84

`faketime -m -f "+0 x3" python3 -m audit.soak` with `--duration-s 9000`, in the dev profile on four shared cores. It took 50 real
minutes, so it is no real-time soak, and it predates the vouch for each segment.

All 30 fetches returned the published bytes, nine of them from 7,200 s back. No steady viewer had a gap. Three of 30 viewer checks
failed, probably because the checker itself took over its limit of 10 s for the newest play: the same files passed later checks.

| Seconds | Disk of all relays, MB | Resident memory of all, MB | Of the largest, MB |
|---|---|---|---|
| 3,600 | 1,885 | 1,358 | 61 |
| 7,500 | 3,880 | 1,842 | 76 |
| 8,100 | 3,855 | 1,849 | 78 |
| 9,000 | 3,852 | 1,867 | 77 |

Disk use was level from 7,500 s. Memory still grew by 1.4% in the last 25 minutes.

## 2 h 10 min in real time, on d7cb280

`python3 -m audit.soak` with a release build on three shared cores. Two relays were killed and restarted with empty disks. All 54
checks passed, among them six fetches of 7,200 sequences. It predates the eviction of shards and the restoration of plain copies.

| Seconds | Disk of all relays, MB | Resident memory of all, MB | Of the largest, MB |
|---|---|---|---|
| 600 | 336 | 894 | 40 |
| 3,600 | 1,890 | 1,252 | 59 |
| 7,200 | 3,757 | 1,576 | 74 |
| 7,500 | 3,891 | 1,600 | 75 |
| 7,800 | 3,897 | 1,613 | 75 |

Disk use was level from 7,500 s. Memory still grew by 0.8% in the last five minutes.

## What still grows after the retention

In the virtual network with a retention of 100 s, the debug output of three relays was measured over 19 retentions. The archive was level
within 5%, apart from two sets of fixed capacity. Nearly all growth was in the header history of the witness. It ignores the retention and stops at 32,768 headers, about 25 MB,
which takes a relay that sees one header a second nine hours. That fits the 0.5 to 1.4 KB a second of the last two soaks, but was not
confirmed on real processes. `archive_state_stops_growing_after_the_retention` keeps the check.

## 2 h 10 min in real time, on e7a6d2e

All 54 checks passed on two cores. It predates the reserve for vouches and the listings of blocking relays.
