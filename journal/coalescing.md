# Coalesced writes, worker threads, and three CPU goals

All figures are from real processes on loopback, on four vCPUs of a heavily loaded shared Xeon VM. Differences under 15% are noise there. Lists are alternating runs, in CPU-s/GB
unless marked. The new build had no delta frames yet, and had the rarer digests that [idle-messages.md](idle-messages.md) describes.

## Coalescing

At 33 ms a viewer costs 30 writes a second, and a write costs about the same for one frame as for six.

| Option | Decision |
|---|---|
| Hold writes in the server's send queue | Not built. The simulator and the test network would each need a copy, and bursts would not line up with a standby's headers |
| Hold parts in the feed until the next part of the cadence | **Chosen.** It needs no timer while the stream runs |
| Do not tell the viewer | Not built. All viewers of a busy relay would miss a deadline together |
| Excuse the delay whenever a relay announces it | Rejected: a colluder could add 200 ms for nothing. Only a viewer that asked discounts it, and the others may still move to an earlier relay |

`gust-lab compare --part-ms 33 --viewers 250`:

| Case | Cost | Mean delay, ms |
|---|---|---|
| `moq-relay` | 11.4, 11.4, 11.8 | |
| `gust-all-connections` | 2.85, 2.87, 3.08 | 12, 15, 20 |
| `gust-coalesced` | 1.89, 2.12, 1.95 | 94, 117, 107 |

Coalescing saves a third. A busy relay would thus win the comparison by adding delay, so the comparison now reports the delay.

## Worker threads

`gust-lab bench --relays 2 --channels 2 --viewers 300 --part-ms 33`, with a scratch threshold: 2.52, 2.67 and 2.52 with threads, against 2.41, 2.29 and 2.37 without, and no lower latency.
The threshold rose from 30 to 50% of a core, just below the load at which a relay coalesces. A fan-out of 25 ms still starts them at any load.

## The goals, all missed

| Goal | 8f5a90da | Now | Result |
|---|---|---|---|
| Native viewers, 3 times nginx (1.57, 1.69, 1.51) at 200 ms | 1.16, 1.13, 1.37 | 1.08, 1.14, 1.21 | 1.4 times; 1.35 before |
| Browsers, the same | 1.27, 1.16, 1.19 | 1.16, 1.31, 1.11 | 1.35 times; 1.3 before |
| 5 times moq-relay at 33 ms, at equal delay | | Above | 4.0 times, and 5.9 coalesced |
| 12 ms for each channel-second (`bench --viewers 10`) | 18.8, 19.4, 18.1 | 19.6, 17.4, 16.9 | 17 ms |

The first three rows had 600 and 250 viewers, since the clients saturate three cores, and the fixed cost of five relays then weighs more. The two attempts were the
[cadence](announcement-cadence.md) and fewer [idle messages](idle-messages.md). Neither touches what a viewer costs at 200 ms.

**What limits viewers.** On this machine the bare write loop (0.58) is only 2.4 times nginx (1.42). A profile with 1,000 viewers, in ms of CPU a second:

| | One connection | All connections |
|---|---|---|
| `sendto`: allocating and zeroing pages; the receiver's TCP; the rest | 36; 22; 31 | 32; 37; 39 |
| AES-GCM | 33 | 32 |
| Our code, with clock reads and allocation | 20 | 59 |
| Total | 146 | 218 |

The difference is 1.5 standby headers, one checkpoint and half a ping or lookup for each viewer-second. Each checkpoint wakes a relay with cold caches. The next attempt should be the standby's
header a segment, which the viewer needs only to know that its standby still runs.

**What limits channels.** Of about 18 ms, our code takes 6 with no function above 1%, Ed25519 2.8, the store 2.4, sockets 2.7, and encryption and hashing 1.3. The cost follows the 100 messages a channel-second that
relays receive. The publisher's 20 headers could go in health too, now that homes notice a late part by themselves. A table of multiples of the session key might halve the signature checks, at the price of curve
arithmetic of our own.
