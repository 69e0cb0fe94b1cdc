# Repair among relays that have left

**Problem.** A repair round offered to only as many further ranks as copies were missing, and waited 8 s for each. The mark that
should have spared the next round was dropped with the link when its dial timed out. With two holders leaving every 33 s and 13
departed relays behind the homes, the copies fell 5, 3, 1, 0 (real processes).

| Option | Result |
|---|---|
| Offer to further ranks in parallel | Not built. Every relay that gets an offer downloads, so the end of a partition would copy each channel to all 60 ranks |
| A set of suspects that each subsystem fills | Not built. Live delivery gives up after 2 s, and repair would take that for a loss in every overload |
| **Total unanswered time by relay ID, and dials ahead** | Five copies return after 10 to 12 s, with 0, 13 or 36 departed ranks (simulated). Before, with 0 at the start: 11, 9, 21, 21 and over 30 s |

`SilentRelays` observes the node's commands and inputs, so no subsystem reports to it, and each reader has its own threshold. Its clock runs only while
input arrives and the node is on time, which covers a pause and a dead uplink with one rule. Inbound traffic ends no silence, since a
firewalled relay has it.

A round dials two further ranks for each relay that has been silent for a second, and offers only to those that it needs. A silent home still
gets every offer, because a relay with an empty disk counts as caught up 12 s after its start. Other silent relays get a ping.

**Left as it is.** A client's first contact waits 3 s for a silent bootstrap relay. That wait is paid once, for all of them in parallel, and it
decides whether the answers may all come from colluders. Remembered silence must not decide that.
