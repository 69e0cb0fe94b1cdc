# Simulating the target in 64 GB

**Problem.** `gusthaven.toml` has 6,000 relays and 1.5 million viewers. A tenth of it took 15 to 17 GB, so the whole needed about 160 GB. It also ran without shards, whose bytes would have taken over a terabyte.

**Result.** The goal is missed. Shards are now simulated, and a weighted run needs about 85 GB and 7 CPU-hours (extrapolated). At 600 relays a weighted run is kinder than a single one, so it cannot yet show that the target passes. The whole target has not been run. [A second pass](#a-second-pass) reached 62 to 70 GB, and made the weights agree. [A third](#a-third-pass) ran the whole target.

All figures are simulated, from one run of seed 1 each, on four cores of a busy machine. "60" and "600" are `gusthaven-60.toml` and `gusthaven-600.toml`.

## The profile

A sampling allocator recorded a backtrace for every 512 KB. It is not kept. At 600 with single viewers, the heap was 5.3 GB by the ninth second, and no line held over 5% of it. Viewers' state had been trimmed before. Removing three fifths of a flat profile would mean changing nearly every structure, so we built weights as well.

The heap at 600 with weight 4, at 59 s and before the changes below, in MiB:

| Owner | | Largest parts |
|---|---|---|
| Fork comparison | 1,700 | Headers 680, queued offers 470, tips 390 |
| Storage | 1,300 | The simulated disk 570, statements 220, indices 190, digests 140 |
| The rest of the relays | 1,470 | Live windows 300, connections 190 |
| Streamers | 1,270 | Signed parts, which all nodes share, 660; the history 360 |
| Viewers | 1,170 | 22 KB each, with their logs |

Resident memory was 1.29 times the heap.

## Each change

| Change | Gain |
|---|---|
| Shards as sizes | Large runs have shards at all. Their indices and records take about 250 MiB at 600 |
| Weight 4 | 60: 1.27 to 0.81 GB, and 293 to 134 CPU-seconds. 600: 4,200 to 2,050 CPU-seconds |
| Finished records and sessions on disk | 60: 58 MiB of heap |
| Sequences grow by an eighth | 60: 12 MiB in the witness history, about 10 in live windows and 4 in indices |
| A tip's holders in a sorted list | 60: 6 MiB |
| `Option<Instant>` in 8 bytes, smaller slots, links and disk records | 60: about 25 MiB |
| The previous four together | 60: heap 554 to 453 MiB, resident 811 to 655 MB, and 6% more CPU time. 600, at 32 s: heap 5,255 to 4,640 MiB, although leases and broadcast records were added in between |
| Broadcast records on a simulated disk as pointers | 8 bytes in place of about 45, for each of 180 million (calculated) |

The gains of single lines are differences between two profiles, with a sampling error of a few MiB. Without huge pages and with immediate purging, the allocator needed 579 MB in place of 655 at 60, and 13% more CPU time. We did not try that at 600, where fixed costs matter less.

### Shards as sizes

A shard is a slice of one buffer of zeros, at an offset that its block's root and its index decide. It has its true length on the wire and on disk, and an altered one is still rejected. Eight different shards give access to the block's parts. Every simulation uses this, which removed the rule that turned wide storage off above 8 GB. The erasure code itself now runs only in its own tests and on processes.

With shards at 60, overhead rose from 1.09 to 1.13.

With shards, `overload.toml` fails P4 on 3 of 4 seeds: 3 to 9 rewinds wait over 10 s for a segment. That first looked like a regression of the product,
since 5733399f passes 6 of 6. But that build ran the scenario without shards, and with `wide_storage = false` the new one passes 6 of 6 too
(simulated). Shard traffic in an overload was never simulated before.

### No online checker

A session cannot be judged when it ends: a relay that turns malicious later counts as dishonest throughout, and a proof or a vouch may follow. Judging early would need a second set of rules. Records are instead written to a temporary file each second, and the unchanged checker reads them once the hosts are gone.

### Weights

| Design | Why not |
|---|---|
| One viewer, whose every connection the relay sees four times | It needs no change to the product. But a relay takes its subscribers for a random sample, so four at once look like a surge on a channel of thousands. It also saves none of the relays' memory |
| Weights only on large channels | Relays would see as many channels as they should only if a channel has more viewers than the network has relays. That is under a quarter of the audience (calculated) |
| **The weight in two bits of the connection's ID** | Chosen. About ten places in the relay multiply by it, and it is always 1 in a release. New code that counts viewers must do so too |

The audience estimate counts connections, and scales all but the first by their mean weight. The checker judges four copies of a weighted session.

| | 60, single | 60, weight 4 | 600, single | 600, weight 4 |
|---|---|---|---|---|
| Live share, % | 100 | 100 | 99.798 | 99.954 |
| Latency p50 / p99, ms | 401 / 774 | 401 / 815 | 446 / 2,933 | 430 / 1,556 |
| Join p99, ms | 1,622 | 1,647 | 2,834 | 2,097 |
| Overhead | 1.134 | 1.120 | 1.200 | 1.124 |
| Relay CPU-s/GB | 4.15 | 4.07 | 6.88 | 5.59 |
| Relays' signature checks, millions | 2.66 | 2.45 | 105 | 65 |
| Viewers' dials, millions | 0.309 | 0.316 | 5.53 | 4.97 |
| Violations of P4 / P5b / P8 | 0 | 0 | 101 / 216 / 1 | 32 / 12 / 0 |

They agree at 60, and not at 600. Both runs at 600 fail, for the same reasons, but by different amounts. What viewers cost directly agrees: each relay receives as many `Show` messages. What they cause between relays does not, because it grows with the number of distinct channels at a relay. Four viewers that share their relays bring a quarter as many. At 16 s the single run sends 455 Gbit/s and 301 `Compare` messages a relay, and the weighted run 397 and 57.

The memory that weights save in relays is therefore the load that they omit. We did not add a correction factor, which would go stale with the protocol. Compare the two again once fork comparison is bounded and a cold start leaves no extra feeds behind.

## What grows faster than the network

A tenth of the target hides what each relay holds for every relay or channel. We ran all 6,000 relays and 30,000 channels with 1,000 viewers until 3 s after the start of load, which took 18.6 GB and 16 CPU-minutes.

| State | MiB at 3 s | At 60 s (extrapolated) |
|---|---|---|
| Each relay's own copy of the roster, once leases have changed it | 1,530 | About 2,000 |
| Broadcast records in each relay's table | 620 | About 5,600 |
| Record IDs that wait for a link, and records that wait for the disk | 2,650 | Bounded by the queues' limits |

The table's size implies that a relay had about 2,300 of the 30,000 records 7 s after the streamers started. At that rate the flood takes 90 s.

## What remains

A weighted run at 600 should peak at about 7.6 GB, from its 6.1 GB at 32 s and the earlier run's growth. Ten times that, and 10 GB for the table above, give 85 GB. With single viewers, 600 took 13.7 GB before leases and broadcast records, so the target needs about 150 GB.

| Next step | Gain at the target, weighted (calculated) |
|---|---|
| Halve the state of fork comparison | 8 GB |
| A smaller gap between the heap and resident memory | Up to 10 GB |
| One shared table of broadcast records, with a bit for each relay | 7 GB |
| Fewer statements for each segment | 2 GB |
| Homes share a stored segment's list of parts | 2 GB |


## The new scenarios

With single viewers. `gusthaven-steady` has only been validated, not run.

| Scenario | Result | CPU-seconds; GB |
|---|---|---|
| `witness-fork-600` | Passes, and exercises fork detection: at most 3.4 s, of which 3 s is the wait for a chain's end. It has one violation of P4, which it does not judge | 2,550; 11.4 |
| `event-600` | Passes. The worst cohort's p99 is 1,352 ms | 1,580; 6.9 |

Our first fork scenario had colluders serve a rival branch to eclipsed viewers. It passed and counted as exercised, but every fork was found within 0.42 s, which is too soon for a witness. It now forks old segments. In a trace with little load, two of four forks met through witnesses' offers, one through storage repair, and one at the first relay.

## A second pass

After [fork comparison was bounded](fork-comparison-cost.md), a weighted run at 600 had a heap of 5,270 MiB at 59 s and took 2,040 CPU-seconds. All 6,000 relays add about
5 GB to ten times that, for the roster, the broadcast records and the links. The flood of records takes about 32 s, not 90.

| Change | Gain at the target (calculated from profiles) |
|---|---|
| Broadcast records in sorted chunks, without a copy of each key: 17 bytes in place of 43 | 4.7 GB. Not counted in the 5 GB above |
| The same container for the IDs that wait for a link | 0.9 GB while the flood lasts |
| A bit for each broadcast record on a simulated disk, in place of 16 bytes | 2.9 GB. Not counted above |
| Statements in a sorted list: 26 bytes in place of about 130 | 1.9 GB |
| Homes' disks share a segment's list of parts | 1.1 GB |
| A simulated disk appends control records to a log, and so keeps sharing the first roster | 0.8 GB |
| Header digests in sorted chunks | 0.6 GB |

With single viewers, `witness-fork-600` fell from 11.6 to 9.6 GB through fork comparison and all of these except the two last changes to disks.

Resident memory is 1.3 times the heap at any size that we ran. A quarter of that scenario, weighted, on two threads:

| Allocator | Peak, MB | CPU-seconds |
|---|---|---|
| mimalloc | 1,197 | 208 |
| mimalloc without huge pages, purging after 10 ms, reclaiming pages on free | 1,118 | 250 |
| glibc, the feature `system-allocator` | 1,057 | 264 |

**The weighted target needs about 70 GB and 6 CPU-hours, or 62 GB and 8 CPU-hours with glibc** (extrapolated, within perhaps a tenth). glibc was not tried with 32 threads.
The largest items left at 600 are the signed headers (540 MiB), the relays' header history (330), connections (280), live windows (230) and disk records (230).

### Weights again

The first 30 s of 600 without shards, seed 21, after joins became cheaper:

| | Single | Weight 4 |
|---|---|---|
| Live share, % | 99.999 | 99.999 |
| Latency p50 / p99, ms | 399 / 852 | 403 / 926 |
| Worst cohort p99, ms | 1,671 | 1,786 |
| Join p99, ms | 1,851 | 1,729 |
| Overhead | 1.055 | 1.034 |
| Relay CPU-s/GB | 4.84 | 4.67 |

Times now agree within 9%, and the weighted run is no longer the kinder one in latency. It still omits two points of overhead. The fork, the revocation and the audit were not compared.

## A third pass

Only the whole target shows what grows with relays times channels, so these runs used a separate machine with 32 cores and 62 GiB. Weight 4, one run each.

| Build | GiB at 19 s | At 48 s | End | Wall time until then |
|---|---|---|---|---|
| 297d0745, glibc | | | Killed at 57 s. It grew 0.6 GB a virtual second; `--diagnose` takes 2 GB more, and the history 8 GB of disk | 22.5 min |
| Smaller structures, `malloc_trim`, the heap profiler | 37.2 | 54.2 | Stopped at 58 s and 60.3 GiB | 31 min |
| Two allocators, threads keep their shards, narrow rank indices, 256 audit links, no profiler; also newer product code | 36.3 | 54.8 | Killed at 60 s and 62.3 GiB | 20 min |
| **Shared chunks, 128 audit links; also faster joins** | 36.2 | 53.2 | **Finished, with a peak of 60.8 GiB** | 26 min 46 s with the check; 11.6 CPU-hours |

The target fits, without the margin of 56 GiB that we aimed for. The last step was calculated to gain 5 GB and gained under 2 GiB. Faster joins took about 1 GB back (from a tenth), and the rest is
not explained, since that run had no profiler. [Its results](where-the-time-goes.md#the-whole-target-simulated) are recorded separately.

The peak is at 60 s, when the viewers leave. The heap was 52,200 MiB at 49 s, and the profile is as flat as ever: signed headers 4,600, sorted sets 3,800, the relays' header
history 2,500, connections 2,200, live windows 1,900, rank orders 1,700. The profiler is now kept, as the feature `heap-profile`.

**Time.** With glibc alone the machine was 26% idle and switched context 120,000 times a second, because a message is freed by another thread under the lock of its arena.
Allocations of up to 256 bytes now go to mimalloc, and each thread runs the same eight shards before it takes others'. Events rose from 0.9 to 1.3 million a second; the two
changes were not measured apart at that size. At a tenth on eight threads, the split allocator needs the same memory as glibc (2.93 and 2.96 GB) and 9% less CPU time.

| Change | Gain at the target, GB (calculated from profiles) |
|---|---|
| `malloc_trim` each virtual second | Resident memory is 1.07 times the heap; it was about 1.17 |
| Relays share equal chunks of the table of broadcast records, which now splits at the highest differing bit, so that the order of arrival does not matter | 2.4 |
| The same for the roster's buckets, all of which lease renewals had copied by 29 s | 1.0 |
| Links for shard audits close after 3 s once there are 128 | 3 at 60 s, and more later |
| Rank orders in 16 bits | 0.9 |
| A publisher keeps each answer's relays in a sorted slice | 0.7 |
| A simulated connection's ten times in five bytes each | 0.6 |
| Exact capacity for a viewer's candidates and lookup, work samples and session entries | 1.2 |
| Emptied tables of the record flood shrink; version budgets are pruned every 10 s | 1 |
| Smaller records on a simulated disk; shorter digests for duplicates | 0.7 |

Headers in a file-backed mapping would free 7 GB. It was not built, because a search of the header history touches old ones.

**Two of these were faults of the product.** At 600 relays, audits made each relay dial 37 holders a second at 55 s, and each link stayed open for 30 s: over 2,000 connections a relay at the target
(calculated). And a busy relay sent its load on every connection from a relay, although only the swarm's links read it. At 600 relays that was 104,000 messages a second at 55 s, twice
the number at 18 s and nearly as many as parts.

### The tenth, whole

| Build | Seed | Violations | Live, % | Worst cohort p99, ms | Join p99, ms | Overhead |
|---|---|---|---|---|---|---|
| 8f5a90da, weight 4 | 202 | [One rewind](rewinds-at-scale.md) | 100.000 | 995 | 1,655 | 1.120 |
| With that fixed, single viewers, before [faster joins](fast-joins.md) | 201 | None | 99.999 | 958 | 1,819 | 1.120 |
