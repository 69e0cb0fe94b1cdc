# Fetch throughput

## Problem

`gust fetch` reached about 270 MB/s on loopback, against a goal of 500. `gust verify` does the same
signature and hash checks with no network at about 600 MB/s, so one thread could not reach the goal.

## Options

Real processes: 1 GB in 50 KB parts from five holders, `cargo bench -p gust --bench storage -- fetch`,
with the versions alternating.

| Version | Load average 80, five runs | Idle 32-core AMD EPYC, 15 runs |
|---|---|---|
| One thread reads and verifies (6e5a810) | 204–259 MB/s | 236–309 MB/s, median 271 |
| Signatures and hashes on other threads | 282–438 MB/s | not run |
| Also no rescan of the window after each segment (d295f1c) | 342–542 MB/s | 586–892 MB/s, median 786 |

A profile showed the rescan as over 12% of all CPU time, all of it on the socket thread.

Checking only each segment's last signature would save four checks in five, since the chain commits to the
earlier headers. It was not built: a relay could then corrupt an earlier signature, and the recording would
fail verification later.
