# Reruns of the missed timing promises

A model reran them near df70006, in the simulator, from seed 1. [docs/performance.md](../docs/performance.md) has the earlier figures.

| Scenario | Seeds | Result |
|---|---|---|
| `cold-start` | 3 | Join p99 of 19 to 25 s, as before |
| `small-relays` | 4 | Established viewers live 94.1 to 99.4%, and every run recovers within 5.1 s |
| `reduced-bandwidth` | 2 | Live 55 to 56%, save p99 up to 14.7 s, as before |
| `long-round-trips` | 3 | Live 99.4 to 99.8%, as before |
| `one-way-partition` | 3 | Live 99.5 to 99.7%, and revocations within 2.7 s |
| `partition-without-seeds` | 4 | Up to 5.5% isolated, as before |
| `pause-saturated` | 4 | Recovery in 4.4, 4.6, 4.8 and 17.6 s. The earlier worst case, 10.8 s, came from runs cut to 44 s |
| `viewers-over-cpu` | 3 | Established viewers live 99.97% or more. One revocation took 10.3 s |
| `restart` | 4 | Recovery in 3.0 to 3.7 s, so the 5.5 and 6.1 s of real processes are not reproduced, and have no expected failure |

Not rerun, for lack of idle cores and machines: anything on real processes, the networks of 600 and 6,000 relays, and `machines-1000`.
