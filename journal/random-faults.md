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
| 81ee1aa, unseen seeds 2,000 to 2,999 | 3 of 1,000: 2287 (P4), 2849 and 2988 (P3). See the last section |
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

## Open: three unseen seeds

- **2849, P3, a fault in the product.** A home in a partition received a rival of a part that it held, and made no proof. It had stopped acknowledging the streamer's parts too, so it was probably deferring the channel's messages until it had caught up. The revocation arrived first, and revoked headers are dropped uncompared. A deferred message that expires is not compared either. Not tried: comparing each header when it is deferred.
- **2988, P3, probably a fault in the checker.** The viewer was `compromised` from 8.8 to 40.3 s and held the second proof from 20.9 s. The checker demands a new mark after a revocation, but the floor and the new proof came in one message, so the state never changed.
- **2287, P4.** A fetch returns a revoked rival branch and never requests the streamer's saved one.
