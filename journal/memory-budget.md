# One budget for a relay's memory

**Problem.** At `limits.memory_mb = 128`, the limits of the buffers added up to 185 MB, without the input queue, deferred messages and WebTransport sessions.
[An earlier fix](bug-buffers-exceed-memory-limit.md) had reached at most 125 MB. This load exceeds the limit on real processes: four channels of 20 Mbit/s, eight viewers of which four are
stopped, 24 fetches that share 40 Mbit/s, 1,200 unfinished handshakes, fsyncs of 6 s, and two pauses of the relay for 2.5 s.

| Option | Result |
|---|---|
| Fixed shares that add up | Tried in that earlier fix. Slow readers and assembly each need a quarter of 128 MB, though rarely at once, and 0 of 20 fetches finished |
| One counter that every buffer charges | Not built. Parts are shared between the cache, assembly, writes and output, so it counts twice. It misses records and the allocator's waste, which was 25 MB |
| Scale every limit by the resident memory | Chosen. It needs no accounting, and leaves the limits as they were while memory is free |

The main loop reads `/proc/self/statm` at most every 10 ms. Reads yield first, from 60 to 80% of the cap, because they can wait and can take a quarter of it at once.
Everything else follows from 85 to 92%. Each limit keeps a 25th, so that one segment always passes.

Real processes, alternately, on a busy machine. The earlier relay is a release build, and the new one has the test profile.

| Load, at 128 MB | Peak before | Peak after | Fetches that exited 0, of 24 | `late` gaps of the four running viewers |
|---|---|---|---|---|
| The one above, three runs | 152, 161, 147 MB | 114, 117, 112 MB | 19, 16, 18 before; 24 each after | 0, 0, 3 before; **4, 6, 7** after |
| Without the faults, one run | 101 MB | 94 MB | 22, then 24 | None |
| One channel of 48 Mbit/s without the faults, one run | 106 MB | 111 MB | 7, then 9, within the run | None |

The cost is in the last column: viewers of a relay that resumes near its cap get more gaps. The guess that a lower limit on deferred messages caused them was wrong: with that limit
restored, one further run peaked at 117 MB and had 12. They were not traced.

**Remains.** It is a control loop. Its test fills every buffer in random orders at 1 Gbit/s, and faster input can overshoot for a moment. Records are not shed: 400,000 broadcast records, the limit for
ungranted channels, take 229 MB. A relay whose records fill its cap reports `memory_low`.

**Tests.** `buffers_and_the_live_cache_stay_within_the_memory_limit` and `shares_follow_the_resident_memory_of_the_process`.
