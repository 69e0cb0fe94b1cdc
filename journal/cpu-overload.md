# CPU overload

The throttle described here was replaced: see [server-scheduling.md](server-scheduling.md).

## Problem

On 1,000 one-core machines a raid saturated the relays, and delivery collapsed for everyone ([real-machines.md](real-machines.md)). Admission saw only bandwidth.

All figures are from real processes, with `gust-lab compare --cases gust-overload,gust-overload-small-parts`: eight relays that run for a twentieth or a sixtieth of the time, 157 established viewers and 2,500 raiders. The first case is about at the relays' capacity and the second above it. "Delivered" is the share of parts played within 1.5 s over 20 s; raiders reach about 0.95 at best, since they take 2 s to arrive.

## What we tried

Single runs on a shared VM, small parts:

| Step | Established | Raiders | Revocation |
|---|---|---|---|
| Before | 0.93 | 0.22 | Never |
| Newest handshake first, abandoned ones skipped, priority for relays, busy time as load | 0.17 | 0.05 | 438 ms |
| Also: accepts and retried requests get only spare time, and the listen backlog shrinks | 0.90 | 0.64 | 1,740 ms |

The first attempt made things worse. We had assumed that only the handshake's cryptography mattered. But the relays accepted and closed 54,000 abandoned connections for 4,300 handshakes, and sent 32,000 refusals. That work counted as load, so relays with 16 viewers were "full", which caused more refusals. Hence three rules:

- **All work for newcomers is deferrable and is not load**: accepting, handshakes, and requests from clients that get no media.
- **The listen backlog holds 250 ms of accepts.** Throttling `accept` alone would leave a queue of thousands of dead connections. The price is that a relay's or revoker's SYN can be dropped too, which is the likely cause of revocations that take 1.5 to 2.5 s.
- **Priority is a claim in the ClientHello**, since nothing is authenticated before the handshake is paid for. Anyone can make it, so it only alternates with the ordinary queue.

Three alternating runs on a quiet 32-vCPU VM, 777813a against a8043b2 and scratch builds of it:

| Full-size parts | Established | Raiders | Dials per raider | Revocation, ms |
|---|---|---|---|---|
| Before | 0.12, 0.28, 0.24 | 0.06, 0.19, 0.16 | 100, 87, 91 | 2,095, 1,345, 1,202 |
| Scheduling only | 0.99, 0.75, 0.50 | 0.94, 0.67, 0.41 | 7, 17, 64 | 145, 247, 146 |
| With CPU load in admission | 0.98, 0.99, 0.99 | 0.94, 0.95, 0.94 | 7, 6, 7 | 317, 157, 371 |
| **And scaled to the current viewer count** | 0.99, 0.99, 1.00 | 0.95, 0.94, 0.93 | 6, 7, 10 | 179, 196, 271 |
| The same, full at 60% and not 80% | 1.00, 1.00, 0.96 | 0.95, 0.95, 0.91 | 8, 6, 10 | 247, 190, 156 |

| Small parts | Established | Raiders | Dials per raider | Revocation, ms |
|---|---|---|---|---|
| Before | 0.75, 0.84, 0.95 | 0.21, 0.24, 0.30 | 29, 29, 25 | Never |
| Scheduling only | 0.91, 0.90, 0.93 | 0.69, 0.73, 0.72 | 24, 23, 23 | 1,758, 1,968, 2,737 |
| With CPU load in admission | 0.90, 0.90, 0.93 | 0.74, 0.75, 0.76 | 24, 24, 22 | 1,582, 571, 784 |
| **And scaled to the current viewer count** | 0.97, 0.90, 0.95 | 0.84, 0.74, 0.76 | 17, 25, 23 | 384, 2,067, 1,655 |
| The same, full at 60% | 0.85, 0.85, 0.90 | 0.71, 0.75, 0.76 | 28, 24, 25 | 1,624, 1,858, 356 |

The scaling's gain is within the noise. It stays because the measured load lags by 0.6 s, and traces showed a relay going from 222 to 553 viewers between two readings. Unlimited, it made an idle relay refuse part of a rush of 1,200 joins, so it now at most doubles the reading.

A header costs nearly as much to send as a small part. A relay above half of its CPU limit therefore sends standby viewers one header a segment. Six runs each, small parts:

| | Established | Raiders |
|---|---|---|
| Every header | 0.86, 0.93, 0.86, 0.93, 0.87, 0.96 | 0.73, 0.80, 0.76, 0.80, 0.76, 0.79 |
| **One a segment when busy** | 0.88, 0.99, 0.96, 0.96, 1.00, 0.98 | 0.78, 0.88, 0.84, 0.84, 0.90, 0.88 |

With everything, at cbcb1f7, which also has later changes to the viewer and the swarm:

| | Established | Raiders | Revocation, ms |
|---|---|---|---|
| Full-size parts | 1.00, 1.00, 1.00 | 0.97, 0.96, 0.96 | 301, 194, 158 |
| Small parts | 0.99, 0.99, 0.99 | 0.89, 0.89, 0.89 | 1,533, 669, 2,400 |

## Limits

- A relay sheds no viewer that it has admitted. After an overshoot, some run late until others move away.
- Time during which a sleeping relay is stopped counts as idle. Under a quota, or in this benchmark, the load reads low until the relay is nearly saturated.
- The simulator reports no CPU load, and has none of this scheduling.
