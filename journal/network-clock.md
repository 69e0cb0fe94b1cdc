# A relay compensates for its clock error

**Problem.** Leases tolerate a clock error of 5 minutes, and the manual promised that. About ten other checks allow 60 s: broadcast records, uploads, shards, raids,
encoder leases and fork detection. With one of three relays 4 minutes slow, 0 of 20 segments were saved (real processes), and no relay reported a problem.

| Option | Result |
|---|---|
| Document 60 s, and report a problem | Not built. It weakens the promise |
| Widen each check to 6 minutes | Not built. Every relay would then accept what a stolen key signs 6 minutes ahead, while a default revocation covers 60 s. Each new check would have to remember it |
| One compensated time for all but the control plane | Chosen. 20 of 20 saved on real processes. In virtual time, errors of 2 and 5 minutes either way save, register and fetch |

The offset is the largest that two thirds of the dialled neighbours reach in one direction. It applies from 30 s, and moves the time by at most 5 minutes.

What reasoning ruled out before any code ran:

- **Readings only from `Welcome`.** If all clocks are wrong and NTP corrects them in turn, old readings would pull each relay back. A step of the own clock now voids
  them. A disagreeing neighbour is read again every 10 s, and another every 5 minutes.
- **Reporting the compensated time.** The same relays could then hold each other at the wrong time for good. `Welcome` and `Pong` have the system clock.
- **Compensating the control plane.** `gust relay leave` signs a lease by the system clock, which would be older than the relay's own.
- **The median.** A colluding fifth has 5 of a relay's 8 dialled neighbours at 1.0% of the relays, and 6 at 0.12% (calculated).

A model tester then found that two slow and two right relays swapped their times, so that nothing was saved: each saw two of three neighbours disagree. In such a tie, the later time now stays
(`two_slow_and_two_right_clocks_settle_on_the_later_time`). Among six or more relays that are split evenly, none compensates or reports, and the later half saves.

**Cost.** Eight pings and pongs for each relay in 5 minutes. Colluders can give 0.12% of the relays a false `clock_wrong` and an error of 5 minutes, at which such a relay
saves nothing. A relay whose clock stays wrong while all others are corrected notices within 5 minutes.

**Tests.** `crates/gust-testnet/tests/health.rs`.
