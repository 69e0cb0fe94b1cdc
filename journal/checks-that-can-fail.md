# Checks that can fail

**Problem.** A reading of the checker against the promises found six checks that could not fail and fifteen allowances, several of them stated nowhere.

| Check | Was | Now |
|---|---|---|
| No viewer contacts the streamer | No backend wrote the record | Written when a streamer accepts a connection, or a viewer dials anything but a relay |
| Forks meet | Ended by a revocation 3 to 6 s later in the headline scenarios | The same, but reported as not exercised. After a revocation there is nothing left to detect |
| True failure domains | Always equal to the certified ones | `certified_domain` |
| A viewer applies a revocation on receipt | The viewer's own event | The harness sees the message. Headers too |
| Revocations and marks survive a restart | A new 10 s to learn them from peers | Compared with what the relay loaded from its disk |
| The codec init is authentic | Never offered or hashed | Offered, hashed, and corrupted by `alter` |

| Allowance | Decision |
|---|---|
| A loss is excused by any three stopped relays, or any partition | Only relays that are still unavailable during the fetch count, from the first loss of an acker on |
| A thief's branch may come first | Not once a vouch has had time to reach an honest acker |
| A rewind is unchecked after any revocation, and after its first play | Every wait of a rewind is judged like a fetch |
| A stepped clock excuses the rest of the session | Only while the step lasts |
| Only given or played-from relays count for P3 and P6 | Every open connection to an honest relay counts too |
| Any mark after the first conflict is sound; marks are seen only on named channels | A mark needs a conflict whose keys the node does not know to be revoked. Any channel is observed from the first proof that a relay passes on |
| Expiry is checked only for rivals | For every signer |
| The discontinuity flag excuses a broken link | Only the start of a broadcast does |
| A flush excuses a change of chain | It needs a gap as well, or a step back. We first demanded a gap always, and three of 120 seeds failed: a viewer that returns from a thief's jump has skipped nothing |
| A leak excuses the channel, and leaves the latency figures | Kept. The report shows the time, how much of it was live, and the p99 with it |
| 0.1% of joins and saves; the warm-up; branches either side of a crash; shared verification in the simulator | Kept and stated |

Two checks became weaker, to match what is now promised. Branches must meet only through an honest home of the channel, and get 30 s if none was reachable at first. A viewer that came through a link is not held to P3 and P6 while all its connections are malicious; it counts in `isolated_viewer_share`.

A gap used to be charged to the time just before it was declared, which in 7 of 200 seeds preceded the fault that caused it. It now falls where the media would have been displayed. That first charged viewers for seconds after a flush in which they showed fresh video, so after a flush it ends at the gap.

## Share links

The lab gave each viewer five independent relays, which no user has. It now gives the product's link and seeds. Simulated, seed 1, at the commit that made the change:

| Scenario | p99, ms: link, random | Worst cohort | Join p99 | Live |
|---|---|---|---|---|
| `raid` | 864, 848 | 1,020, 1,163 | 1,180, 1,221 | 100%, 100% |
| `raid-announced` | 569, 532 | 627, 627 | 1,114, 1,196 | 100%, 100% |
| `leak-partition` | 1,360, 1,368 | 3,899, 2,441 | 1,253, 1,057 | 99.97%, 99.98% |
| `forks` | 803, 868 | 1,221, 1,180 | 995, 1,532 | 100%, 100% |
| `storage-loss` | 725, 782 | 946, infinite | 958, 1,647 | 100%, 99.99% |
| `eclipse` (both failed P5b) | 815, 889 | 8,323, infinite | 1,237, 1,376 | 99.85%, 99.81% |
| `unequal` | 893, 1,196 | 1,139, 1,311 | 1,278, 1,155 | 100%, 100% |
| `churn` | 1,245, 1,229 | 1,352, 1,352 | 1,597, 1,573 | 99.99%, 99.99% |

Networks of this size hardly notice, since five relays are a large share of them, and the product already had seeds and the lookup by then.
