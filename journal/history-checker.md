# Checking half a billion plays

## Problem

The target run has 1.5 million viewers for 70 s at five plays a second: 525 million plays. Each must be compared with the signing log, which other shards or hosts hold. Whether a play counts towards liveness depends on faults whose targets are chosen during the run.

## Options

| Option | Size at the target (calculated) | Objection |
|---|---|---|
| Keep every play | 56 bytes each, 29 GB | Too large beside the simulator, and to upload from hosts |
| Check each play as it happens | Nothing | Every shard and host needs the signing log and the faults during the run, across the partitions under test |
| One table of distinct played parts per shard | About 7 GB | Loses the timing, so lag and order would still have to be judged online |
| Compress linked plays | 2 bytes each, 1 GB | A mismatch names a range of parts, not one part |

Only the last was built. A run of plays that link to each other is stored as its last part, the sum of a hash of every played part, and the time between plays. The checker walks the signing log backwards from that part and compares the sums. Hosts need nothing from each other during the run, and each rule is written once, over plain records, with all faults known. A saved history can also be judged again, which is how faults from outside are declared.

Measured on a synthetic history (`cargo run --release -p gust-check --example scale`, 8 threads, shared machine): 525 million plays were recorded in 4.9 s and checked in 20.5 s, with a peak of 6.9 GB.

Connectivity is computed as sets of time intervals. Partitions split the sites into classes, so no graph search is needed.

## Mistakes in the checker

| Mistake | Found by | Fix |
|---|---|---|
| A leak excused P5b for 15 s after the revocation, because the end of the excuse restarted the 5 s grace period | A test with a violating history | Subtract the excuse after applying the grace period |
| Media dropped by a flush was charged to the time before the flush, which had been live | Every viewer of the forked channel in `raid` | Charge the same duration after it |
| A paused viewer breached P5a for 5 ms after the scheduled end of its pause | `churn` | Allow 20 ms for the harness to resume it |
| A gap up to a thief's position was charged for media that did not exist yet | `leak-partition` | Count only media captured by then |
| The position after a gap was taken from the wrong branch of a fork | Random scenarios | Accept the successor in any signed branch |
| A revoker that knew only malicious relays was expected to succeed | Random scenarios | Such a run is void |
| Once auditors could ask for a fork's other branch, a failed first fetch passed | Code review | Accept the second answer only after a signed rival, and count it |

Giving auditors the receipt's hash to choose a branch was tried and withdrawn: a real cold client does not have it.

`control-spread` at first revoked a key that had not leaked, and failed P5b at 99.81% (real processes). P1 requires the flush that P5b then charges, about 1 s for each viewer. The scenario now leaks the key first; the cost of a precautionary revocation remains.
