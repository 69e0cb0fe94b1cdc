# The publisher's failover deadlines

**Problem.** A home had a round trip and 300 ms to acknowledge a part, on every path. With 50 ms parts that wait was the longest stage of most late parts after a crash.

All figures are simulated, as the viewers' p99 in ms on seeds 1 to 3. The network is that of `raid.toml`, with 80 channels, 320 viewers and 50 ms parts, for 20 s. In *crash*, three
relays die silently at each of three times. In *malicious*, eight relays turn at once. *Calm* has no fault, and 0.1% loss like the others.

## Acknowledgements

| Design | Crash | Calm |
|---|---|---|
| 300 ms | 352, 399, 453 | 272, 276, 253 |
| 300 ms, and copies to a second home from the first overdue acknowledgement | 352, 414, 461 | |
| Those copies, and a switch after 120 ms or two round trips | 348, 383, 395 | |
| That switch alone | 338, 373, 391 | |
| A switch after 70 ms or two round trips | 344, 358, 381 | 281, 276, 255 |
| **The recent lateness, 30 ms and a round trip of at least 50 ms** | 348, 371, 350 | 279, 276, 255 |

The last row was measured on a later build, whose viewers and relays had also changed.

The early copies were the first guess, since a duplicate seems cheaper than a needless switch. They reached a running home 90 ms after the crash, and gained nothing. They went to
whichever home answered a ping first, often a substitute that the other homes do not follow, and the switch then chose a third. They were removed.

The lateness is a maximum that decays by 100 ms in 10 s. One long hiccup of a host therefore restores the old deadline for a while. A smoothed deviation, as in TCP, forgets it within a second.
After a miss, and during a handover, the deadlines are the old ones, so a failover that overloads the uplink does not speed up the next.

## Forwarding

Short parts exposed a home that passes on only half of them. Each forwarded part restarted the deadline of the others, which waited up to 1.35 s. Seeds 2 to 4:

| Design | Malicious |
|---|---|
| 300 ms beyond the expected time | 741, 807, 885 |
| **And a miss at once if three other homes have later parts and none has this one** | 696, 631, 827 |
| That, with 120 ms | 545, 725, 881 |

The shorter timeout gained nothing consistent, and a false miss puts an honest home under suspicion for ten minutes, so forwarding keeps 300 ms. Copies to a second home after an overdue
forwarding changed the p99 by under 3%, and made the push visit more withholding homes. Three homes are required because two colluders could otherwise frame the recipient.

Other homes acknowledge only the parts of the [cadence](announcement-cadence.md) at once. Any other part gets that interval on top of its deadline, and is no sample of a delay.
A relay's `PUBLISHER_DELAY` is still a constant: the publisher serves a request only after its own deadlines, so no change was tried.

## What remains

`raid.toml` on the unseen seeds 201 to 205, before a join got media on its first connection:

| | ms |
|---|---|
| p50 | 161, 146, 142, 157, 152 |
| Worst cohort p99 | 475, 2,605, 635, 655, 606 |

The streamer's traffic grew 1.00 to 1.03 times, and 1.28 times on seed 202. There the crash took both honest homes, and the other three withheld. Each took a second to rule out, since an untested
recipient gets 600 ms and two round trips to show forwarding, and substitutes were dialled only after the second. Sending to two untested homes at once, or dialling substitutes at the first miss, is untried.
