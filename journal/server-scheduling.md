# One order of work in the server

## Problem

The server ordered writes by priority, but handed input to the node in arrival order. A relay that fell behind spent its time on whatever had arrived, and stayed behind. Five relays on one core lost almost half their goodput at twice their capacity. A refusal was a bare close, which clients reported as "unreachable". Partial frames were outside every budget.

All figures are from real processes on a 32-vCPU VM that was busy with other work.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Order | Start-time fair queueing over five classes, with weights so skewed that they act as priorities with floors. It replaces the throttle of [cpu-overload.md](cpu-overload.md) | Strict priority starves. Credits counted in operations needed a constant for each kind of work |
| Order within a connection | Three lanes (control, delivery, storage), each first in, first out | One queue for a connection puts live parts behind a backlog. Free reordering breaks `Subscribe` then `Unsubscribe` |
| A full input queue | Serve its longest class and stop reading | Pausing one connection blocks the live parts on it |
| What expires | Live media after 3 s, and requests whose sender has left | Dropping archive messages breaks sequences that a receiver checks |
| A shortage that admission missed | After 200 ms of backlog, the longest-served viewers are written first | Round-robin makes everyone late. Always sorting would raise the tail in health |
| Refusal | A plaintext HTTP 503 with `Retry-After`, before any cryptography | TLS has no alert for it, and an authenticated refusal costs the handshake that it should save |
| Memory | One budget; evict clients before relays, by byte-seconds held | Largest first would pick a publisher's part over many smaller stalled frames |

The rejected options were reasoned about, not measured.

**Load on a shared core.** Time outside `poll` misses the wait for a core after a wake-up. Counting all of the kernel's run-queue wait would call an idle relay beside a busy process full. Each wait buys a time slice, so it counts by the share of that slice that the relay used.

## Results

`gust-lab compare --cases gust-overload-shared-core`: five relays on one core, 500 viewers of 10 Mbit/s, then 2,500 more, which is two and a half to three times the capacity. A part counts if it plays within 1.5 s. Alternating runs at ff718c3, with and without the server of bf5456d:

| Server | Established, share delivered | Raiders | Revocation, ms |
|---|---|---|---|
| Before | 0.47, 0.75, 0.83 | 0.26, 0.31, 0.26 | 6,484, 1,679, never |
| After | 0.97, 0.99, 0.96 | 0.14, 0.17, 0.17 | 511, 648, 222 |

Total goodput over the 20 s fell by about a seventh (8.9 to 11.5 Gbit/s before, 8.4 to 9.2 after), because raiders are admitted later and fewer.

A relay that live delivery saturates reads 86 to 92% and no more, since the floors take the rest, and one run admitted viewers until their queues overflowed. We tried counting a floor's time as load while urgent work waits. It cost goodput and protected nobody, so it was dropped. Alternating runs at 96dde7e, the second in a scratch build:

| Floors | Goodput of the last 10 s, Gbit/s | Established | Revocation, ms |
|---|---|---|---|
| **Are spare time** | 10.2, 11.5, 9.1 | 0.97, 0.98, 0.96 | 310, 221, 209 |
| Are load | 9.4, 8.5, 7.4 | 0.99, 0.94, 0.97 | 212, 149, 165 |

Four other runs of the chosen design gave 6.3, 6.8, 11.4 and 12.4 Gbit/s, so the machine's other work matters more than this choice. With 990 viewers in all, one run delivered all 9.9 Gbit/s. Established viewers still get 2 to 5% of their parts late or not at all, and the cause was not traced.

**Memory.** 2,000 WebSocket connections that each send most of a 256 KiB frame, in resident MB, one run each:

| Build | Cap | Peak | 12 s after they close |
|---|---|---|---|
| 0.4.0 | None | 513 | 17 |
| 0.4.0 | 256 MiB of data | Aborts | |
| Now | None | 307 | 20 |
| Now | 256 MiB of data | 94 | 19 |
| Now | 256 MiB of address space | 86 | 20 |

The last row aborted until glibc was limited to one arena. The periodic `malloc_trim` is for small allocations, which this test does not exercise; its gain is unmeasured.

A relay capped at 200 Mbit/s sent 159 to 150 waiting viewers, and 183 once admission used each channel's measured variation. The egress limiter was not the cause.

## A joiner without a connection

In `resilience/viewers-over-cpu`, a viewer that joins during the overload learns of a revocation only when demand falls,
after 11 to 12 s. It plays nothing meanwhile. Its trace shows 18 dials and no handshake. Refused viewers keep dialling once
a second, and refusing the connections that have waited 3 s then takes nearly all of the handshakes' turns: the network
introduced under 10 joiners a second.

Seeds 1 to 3, one run each, on a VM that other work kept busy. The rows' bases differ by unrelated commits, and the last
row's real runs were concurrent.

| Server | Revocation, s: real | Simulated | Established live time, %: real | Simulated |
|---|---|---|---|---|
| **Refusals first** | 12.1, 0.4, not run | 10.4, 0.1, 10.3 | 99.99, 99.99, not run | 99.98 to 99.99 |
| A third class for clients with no connection, claimed by ALPN | 11.7, 0.5, 0.2 | 10.4, 0.1, 0.1 | 99.72, 99.99, 99.97 | 99.97 to 99.99 |
| That, and refusals take at most every second turn | 11.4, over 11, 2.3 | 1.2, 0.1, 0.1 | 98.7, 99.4, 98.9 | 90.5 to 90.8 |

The third class also cost 13 to 18% of simulated peak goodput. In the last row, two real revocations reached even the relays
late. Both were removed, in the commit "Remove the extra turns for handshakes". More handshakes only connect more viewers
that the relay must refuse. A guess, not traced: the short listen backlog drops the joiner's SYN before any class applies,
which the simulator does not model. Fewer dials from viewers that are already connected were not tried: a colluder could
then slow a viewer's search by claiming to be busy.

## Limits

- The claim to priority in the `ClientHello` is unauthenticated, so any client can have its requests served in the live class, at a client's message rate.
- Browsers cannot read the 503, and see a failed connection.
- A connection moves from the node's thread to a worker, never between workers.
