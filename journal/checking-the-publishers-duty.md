# Checking the publisher's duty

**Problem.** The lab and the model test asked only whether a loss was promised, given the relays that had acknowledged the segment. A publisher that stopped at three receipts
thereby excused its own losses: seed 207 of `volunteers.toml` "kept every property" with three failed fetches, and seed 205's losses were notes.

| Option | Verdict |
|---|---|
| Only fail every lost fetch | Taken, as `saved_lost_share_max = 0`, but too weak alone. On the old publisher it finds one of three seeds of `colluding-homes.toml` |
| Check receipts against deadlines, and each deletion against the receipts | Taken. It finds all three seeds, with 29 or 30 violations each, and needs no fetch and no crash |
| Read the relays' disks | Not built. Repair would hide a publisher that does nothing, and the process backend has no such view |

The deadlines are 30 s for the plain copies and 120 s until a segment is spread. They count from the first such period in which the publisher runs and reaches enough honest relays with room,
so an outage postpones them. The checkers compute the number of copies themselves, from a lower bound on the roster.

| Simulated | Old publisher | With the spool's new rules |
|---|---|---|
| `colluding-homes.toml`, seeds 1 to 3 | All fail | All pass |
| Model seeds 0 to 299 | `EarlyDeletion` in 4, `LateCopies` in 2 | None |

Those seeds have 1,743 deadlines for copies, and 1,843 unspread segments at the end of a run.

The first version of the oracle reported `EarlyDeletion` in 4 of 1,200 further seeds. In each, a backup held only the start of a segment that an earlier run had saved whole.
A run now owes an earlier segment only if its file has the saved parts.

## Other excuses

- A thief's video is no longer excused by colluders that span a partition or by ranks that change in one, unless the partition kept the revocation away.
- Three lost ackers are excused only by a partition from the first loss on, and a spread segment must outlast two lost disks.
- A show must be registered after 30 s with a quorum in reach, and each accepted limit has a cap on its share of the seeds.
- The audit accepts a loss only if the publisher has exited before the segment had to be spread.

## What they cannot see

They trust the publisher's report of shard receipts, and do not ask whether the ackers are the true homes. A publisher whose [order has only colluders](bug-lookups-captured-by-colluders.md) meets
every deadline, and fails only by its fetches and its viewers. The model sets no deadline in a partition.
