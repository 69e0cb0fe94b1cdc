# The segment store

## Problem

A receipt must survive power loss right after it is sent. A relay holds about 180,000 segments, must
restart quickly, and must not let the disk delay live parts.

## Choice

Append-only files that span a minute, group fsync on a writer thread, an index file per closed file, and
the index in memory. The alternatives were rejected by argument, not built: a file per segment needs a
directory fsync for each receipt, and a key-value store rewrites data that expires in write order anyway.
Without index files, opening would read 180,000 scattered headers.

Retention counts running time, because a wall clock can step forward and delete saved data. The cost is
that downtime delays expiry. A late receipt for a held segment rewrites it, since its two hours start then.

## Results (real processes)

| Measurement | Command | Result |
|---|---|---|
| Last part to saved; 5 relays, 25 channels, loopback; six runs | `cargo bench -p gust --bench storage -- save` | p50 3–4 ms; p99 6, 6, 6, 7, 8, 20 ms |
| Process start to ready with 180,000 segments, warm page cache, busy machine; five runs | `... -- index` | 139–182 ms, 46 MB peak for the whole relay |
| Live p99 with 25 channels stored on each relay; six runs | `gust-lab bench --duration 10s --relays 3 --viewers 250 --channels 25` | 208.9–210.9 ms |
| The same with 250 channels | `... --channels 250` | 205.8–206.8 ms |

Except for the second row, the machine was an otherwise idle 32-core AMD EPYC virtual machine. At a load
average of 70 to 127 the 250-channel p99 was 301, 220 and 926 ms, against 236, 225 and 230 ms with 25.

`gust-lab bench` reported a save p99 of about 407 or 807 ms at both loads. It counts from the offer of a
sequence's last media, not from the signing of its last part. The values are 7 ms plus two or four part
durations, which suggests sequences that are closed later by empty parts. That was not confirmed.

## Power loss on separate machines

Five one-core virtual machines ran a relay each, and a sixth ran six publishers at 2 Mbit/s. All six lost
power twice while publishing, the second time with the relays' disks capped at 40 operations a second. An
unsynced control file lost its content on all five, so the loss was effective. The publishers did not return.

A cold client fetched all 277 saved segments, equal to the publishers' input, each within 0.09 s. With the
relays partitioned from each other, so that repair could hide nothing, the signer of each of the 831
receipts supplied the segment.
