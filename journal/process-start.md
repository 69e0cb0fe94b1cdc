# The cost of a process's start

**Problem.** Every command that dials spent about 60 ms of CPU, and a profile showed most of it in AWS-LC's collector of CPU timing jitter, which seeds that library's generator.

**Decision.** Build without the collector, by the library's own switch. It then seeds from the operating system, on which every Gust key already depends. The collector
would only help TLS sessions on a machine whose kernel generator is broken, where the keys are lost anyway. The switch is in `.cargo/config.toml`, so `cargo install --git` builds without it.

Real processes, release builds of 8f5a90da and of 90abd501 with the switch, on 32 idle cores, three times each in turn:

| | With the collector | Without |
|---|---|---|
| CPU of `gust status`, mean of 20 | 67, 62, 61 ms | 13, 13, 12 ms |
| Its duration, for an ended show | 111, 184, 129 ms | 81, 86, 73 ms |
| 1,000 relays that start together have every roster | 23.2, 19.3, 19.0 s | 22.0, 17.5, 17.1 s |
| Bytes that a relay receives meanwhile, over the roster | 4.7 | 4.7 |

The first run of each had its CPUs taken by other tenants for 71 and 122 s in all. Nine other commits lie between the two builds, and none concerns a start.
