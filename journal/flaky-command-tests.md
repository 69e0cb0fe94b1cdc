# Finding the races in the command-line tests

**Problem.** About every other run of all tests failed in one test on real processes, each time another. With 250 such tests, a suite that
fails once in 50 runs needs each to fail less than once in 12,000. Reruns cannot show that: a round costs about 1,000 CPU seconds.

## What found them

All on real processes and seven busy CPUs, in about 10,000 runs of single tests.

| Method | Found |
|---|---|
| Plain reruns under load | A killed viewer's `play` event without its bytes |
| SIGSTOP of one process, every relay or all, for up to 0.7 s about once a second | A show that was killed after its registration; a feeder that never made up for a delay; `gust status` using 7.7 s of its 8 s; an oracle that assumed 200 ms parts |
| An `LD_PRELOAD` library that stalls fsync for up to 2 s in every 4.7 s | The leases that a kept disk lacks for 10 s |
| Printing each wait that takes over a third of its limit | No bug, but the thin margins below |
| Reading | Signals to reaped PIDs, which wrap within a minute; set-up that did not wait for a reload or a listener |
| The same scenario in virtual time, on 120 to 400 seeds | That random ranks are harmless: with 27 of 30 relays paused the first save takes at most 10.1 s of 15 |

Pauses of over a second find nothing useful, since a relay then synchronizes again by design.

## Wrong guesses

- **Ports.** A bound socket keeps each TCP port, and a relay whose UDP port is taken starts without it.
- **The TLS library's entropy collector,** for a viewer that logged `starting` and nothing more. It is compiled out. That failure, and a publisher that
  did not exit, never recurred. A failed test now prints how each process exited or where its threads wait.
- **Overload as amplification.** With more work than CPUs, every timeliness check fails, and says nothing.

## Margins that remain

| Test | Usual | Limit | Fails if |
|---|---|---|---|
| Fault sequences, malicious behaviours | A lag of 2.2 s | 4.8 s | The CPUs are saturated for seconds |
| Partitions | Live again after 1 to 2.6 s; 4.6 s once under load | 5 s | The same |
| Any viewer that leaves `live` | At 4.8 s | 5 s | It is not scheduled for 0.2 s at that moment |

## One namespace for each test

The first wrong guess above was only half wrong. A WHIP test's client once received a datagram that it could not parse, and then passed 96 of 96 runs alone: most likely a neighbour was
still sending to a UDP port that it had been given.

| Option | Verdict |
|---|---|
| Clients ignore strangers | Rejected. It repairs one test, and the product's own sockets would still hear neighbours |
| A network and PID namespace for each test | Chosen. It costs 40 ms a test, ends leftover processes, and makes a signal to a reused PID harmless to other tests |
| The same for the browser tests, each in its own Node.js process | Chosen. It costs 1.6 s of CPU a test, and a proxy no longer shares its event loop with 15 other tests |
| Disjoint CPUs for the three stages | Not tried. They use a fifth of the machine on average, so a burst is better served by all CPUs |
| One test per CPU over the three stages | Chosen: 32 at once on 32 CPUs, where there were 46 |

`absent-fifth-fails-fetches.py` now draws again if its absent relays would take a show's read quorum, for which the fetch must exit 4.
