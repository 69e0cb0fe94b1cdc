# Random fault scenarios

**Problem.** Hand-written scenarios combine only the faults that their author thought of. `gust-lab explore` draws three to eight overlapping faults per seed on a small simulated network, at about one CPU-second each.

| Build | Seeds with a violation |
|---|---|
| First | 183 of 200 |
| With rewind, and a flush at each gap | 40 of 200 |
| With the publisher's clock and failover fixed | 11 of 400 |
| With forked fetches and dripping holders handled | 17 of 1,000 |
| Commit 4cd793d | 2 of 1,000 |
| 20c0242, seeds 0 to 1,999 | 1 of 2,000 |
| 81ee1aa, seeds 0 to 999 | 0 of 1,000 |
| 81ee1aa, unseen seeds 2,000 to 2,999 | 3 of 1,000: 2287 (P4), 2849 and 2988 (P3) |
| 1a52ad1, seeds 0 to 999 | None |

In seed 921 the publisher dropped a segment that was still unsaved when its key was revoked. Accepting every revoked upload would let a thief fill disks, and signing the media again would make revoked positions playable. An unrevoked key now endorses the segment's hash. In seed 150 the default fetch exposed lying holders, which changed the vote, while the rival fetch did not, so both returned the thief's branch. With the rival fetch requesting every branch, only seed 921 failed.

## Faults in the product

| Seeds | Property | Cause |
|---|---|---|
| 43 and most others | P5a | After a gap the viewer reported `live` but did not flush the player, which kept its old delay |
| 393, 687 | P5a | A thief continued a crashed stream. Capture times jumped within a linked chain, and the viewer did not count the frozen frame |
| 5, 97, 112 | P4 | With every clock off by up to 1 s, the publisher found no majority and never started |
| 80, 145, 151, 177 | P4 | After a short partition the publisher's resends filled its uplink and caused further failovers, without end |
| 566 | P4 | After an outage the spool was offered oldest first, so new segments waited behind it |
| 681, 926 | P4 | Inside a partition the publisher tried one unreachable substitute per second. It now seeks a missing domain in all other domains at once |
| 180, 321 | P4 | A holder that sent one part every 2 s was never timed out |
| 52, 150, 419, 864 | P4 | On a forked sequence the fetcher returned a thief's branch and could not be made to return the saved one |
| 759, 914 | P6 | A viewer whose remaining relays were cut off learned of a revocation after 11 to 13 s |
| 108, 1585, 1699, 1768 | P4 | Close votes differed between two fetches, so both returned the thief's branch. The second now avoids what the first returned |
| 1040 | P4 | Each fetch of a fork waited 3 s for a malicious relay's shortened copy |
| 111 | P4 | Old segments were offered again to full disks, while new substitutes waited for their takeover |
| 1182, 1257 | P4 | A relay that sent invalid records was redialled at once, and displaced the honest substitute each time |
| 830 | P3 | A relay had forgotten a header by the time its rival arrived, 20 s later |

The lab's tests run seeds 0 to 23 and one or more seeds of each row.

## Faults in the lab

| Seeds | Cause |
|---|---|
| 82 | The checker held a revocation to its deadline although the revoker knew only malicious relays |
| 63, 73 | `revoke_key` revoked only the stolen key, so the streamer's key in the same proof stayed valid |
| 269 | After a gap the checker accepted only the successor in the thief's branch |
| 43 | The simulated downlink stayed congested; see [simulator.md](simulator.md) |

The first answer to the forked fetches gave auditors the hash from the receipts. That was weaker than the promise, since a cold client has no receipt, and it was taken out again. An auditor now asks for both branches.

## Not judged

P5b and P8 assume enough capacity, which random faults do not leave. Judging only their 5 s limits failed 21 of 500 seeds. The longest outages, up to 22 s, were viewers with two malicious bootstrap relays that never redialled the honest relays they had used. That is fixed. The others were mostly slow recovery from a capped link or an eclipse.

`--all-properties` judges those limits and P7. At 5b397a1, of seeds 0 to 999, 7 missed P5b, by at most 1.6 s and each during an eclipse or a capped link. None missed P8. 19 missed P7, each with a partition near the raid. In the two such cases that were traced, the partition's uploads and substitutes caused the growth.

## Unseen seeds

Seeds 0 to 999 had guided the fixes, so passing them showed little. Each sweep below used new seeds.

| Build | Seeds | With a violation |
|---|---|---|
| 0.2.0 | 3,000 to 6,999 | 11 of 4,000 |
| e997d3f | 60,000 to 65,999 | 3 of 6,000 |
| db1e928 | 70,000 to 78,999 | 1 of 9,000: 77388 |
| 3e25efc | 80,000 to 82,999 | 1 of 3,000: 80869 |
| 882b3dc | 500,000 to 502,999 | 0 of 3,000 |

Three further sweeps were stopped early for a newer build, and found the other seeds below.

| Seeds | Property | Cause | Fix |
|---|---|---|---|
| 3346, 6430 | P1 | A thief continued a crashed broadcast with an expired key and current capture times, and the streamer's freshness proof covered it | Media is no newer than its key's expiry |
| 7507, 8412, 9546, 13132 | P5a | A rival's clock was ahead, so its last frame seemed to age late | Media is no newer than its header's arrival. The first fix used the release, which a hole delays |
| 3717 | P2 | After a revocation, a second key's old sequences made the viewer go back | It goes back only from a position ahead of the clock |
| 2849, 3924, 8113 | P3, P6 | | [fork-detection.md](fork-detection.md) |
| 2287, 5852 | P4 | | [forked-fetch.md](forked-fetch.md) |
| 742 | P4 | Only liars still held a segment, and the fetch returned its prefix as a disputed branch | It is reported as unreachable |
| 4299, 15917, 22879, 50045 | P4 | Late saves | [publisher-failover.md](publisher-failover.md) |

Four were the checker's errors, whose corrections are reviewed in [test-changes.md](test-changes.md). It demanded a second mark of a viewer that had stayed `compromised` (2988), confused two keys with one serial (4246), and paced a thief's parts by a time that no player knows (6113, 6537).

The simulator's viewers never pause for a write, so it missed a loss of parts that real processes showed in 3% of the runs of one partition test. The fetch skipped the parts that the window held, and its next segment was then released before them. After the fix, 120 of 120 runs passed.

## Open

- **P5b**: [liveness-sweeps.md](liveness-sweeps.md).
- **P7** fails in about 2% of `--all-properties` seeds, where a partition's backlog coincides with the raid: [publisher-failover.md](publisher-failover.md).
- **P4**: a partitioned fetch can return a thief's segment, and in narrow cases a prefix: [fragments.md](fragments.md).
- The checker counts the owner as holding a revocation after its command has finished, which can report a false P6.

Seeds 80869, 77388 and 53725, and the late P5a on a rival's frame, are fixed. For 20904 the checker changed;
see [test-changes.md](test-changes.md).
