# The archive and the fetcher under load

## Problem

Beside 50 rewinders on 100 Mbit/s relays, every `gust fetch` failed with "no relay that holds them answered". A relay queued up to 8 MiB
for each reader and said nothing. A reader that got no part for 3 s closed the connection, which wasted what was queued, and then gave up.

Three more things grew with trouble. A viewer that awaited an upload listed 20 relays every 100 ms and redialled every 300 ms. Repair and
backlog uploads competed with current saves for CPU, downlink and disk. After a pause every channel's repair round was due at once, and they
stayed in step: 3,100 offers in one second against 400 in health (simulated, `scenarios/outage.toml`).

## Changes

| Change | Why this and not something else |
|---|---|
| A relay sends `Busy` each second to a reader that waits | A longer timeout would also wait longer for every dead relay. A refusal would cost the reader its turn |
| A reader's window follows its speed, and `CancelGet` withdraws the rest | Queued requests cost nothing, and a closed connection wastes about a second of data. Requests carry no deadline: a reader cancels or disconnects, and one that acknowledges nothing is dropped |
| A relay announces what it stores after a listing | Charging the old polling to a budget was considered first. It cannot both bound the work and deliver an upload within three round trips |
| The disk takes current saves first, and one request of each lower class while a save has waited a second | The store's threads stay first-in, first-out; the archive holds requests back, so the simulator runs the same rule |
| A backlog upload beyond the budget is stored, and answered with `PauseBacklog` | Asking permission first adds a round trip to each segment of a lossless viewer's backlog. Refusing wastes the upload |
| Repair rounds and downloads use the background budget, and dials the retry budget. Missed rounds are skipped, keeping their phase | It replaces the archive's own dial budget |

A liar can say `Busy` too. The first version let three busy relays suppress the wide search, which three colluding homes could have used to hide a
substitute's copy; that was removed before it ran. A viewer now excuses `Busy` only if most holders say it, any excuse ends after 30 s, and it never stops a repeat elsewhere.

Real processes, five relays capped at 100 Mbit/s, a 4 Mbit/s stream, 50 rewinders, three runs of each version side by side:

| | 0.4.0 | New |
|---|---|---|
| Fetches that succeeded | 0 of 12 | 12 of 12 |
| One segment | | 4.9 to 7.7 s |
| Ten segments | | 12.7 to 15.5 s |
| Slowest first play of a rewinder | 10.9, 19.1, 11.7 s | 8.9, 6.6, 7.6 s |
| Goodput of 500 Mbit/s | 423, 434, 430 | 449, 441, 450 |

A fair share would deliver the ten segments in about 4 s (calculated). Rewinders that reach the live edge take precedence, which may explain the rest; it was not traced.

## One rule for downloads

0.4.0 had a stall detector, a hedge timer, a hedge backoff, request limits and fault weights ([fetch-latency.md](fetch-latency.md)). They are replaced by
one rule: request a segment from the holder that is expected to deliver it first, and again once another is expected in half the time. Lateness
counts as expected time. A slow link delays all holders alike, and so causes no repeats. After about 6% waste a repeat needs an eightfold gain.
The rate comes from the live scheduler's `PeerEstimate`. Its `Scheduler` is not used: that manages a pusher and a window of live parts, and a fetch has neither.

Simulated, with `cargo test -p gust-viewer fetch::latency -- --nocapture`: the worst choice of faulty homes, in ms. The old figures are the journal's.

| Homes | 1 segment, old | New | 16 segments, old | New |
|---|---|---|---|---|
| Honest | 719 | 719 | 1,019 | 1,099 |
| 2 withhold | 999 | 1,089 | 1,139 | 1,080 |
| 4 withhold | 1,239 | 1,419 | 1,495 | 1,078 |
| 5 withhold | 1,799 | 1,769 | 1,878 | 1,728 |

It loses on a single segment with withholding homes, by up to 180 ms, and on short ranges from honest homes, where it receives 1.25 bytes per byte.
On links of 1 to 20 Mbit/s, 100 segments cost 1.02 to 1.07 bytes per byte, against 1.00 to 1.07.
30,000 unseen seeds of the fork model had no failure.

Two versions failed first. Counting fresh repeats as "arriving" delayed the wide search, and five withholding homes took 2,069 ms. Assuming that an untried
relay is slow sent all 2,500 segments of a test to the first relay that answered; it is now assumed to be as fast as the best.

## Throughput

Real processes on loopback, `cargo bench -p gust --bench storage -- fetch`, six runs of each version in alternating sets of three, on a machine with a load average of 60.

| Segments of 250 KB | Fetch, 0.4.0 | New | Rewind, 0.4.0 | New |
|---|---|---|---|---|
| 1 | 37 to 55 ms | 43 to 80 ms | 38 to 71 ms | 145 to 174 ms |
| 60 | 69 to 123 ms | 89 to 146 ms | 121 to 158 ms | 144 to 340 ms |
| 4,000 | 1.6 to 2.6 s | 1.3 to 2.4 s | 5.9 to 6.6 s | 4.6 to 6.1 s |

A short rewind takes 100 ms longer. The fetch of the same range does not, so the time is outside the fetcher.

## Size

The fetcher's constants fell from 39 to 22, and the archive's from 55 to 49. The fetcher's lines rose from 3,245 to about 3,800, and the archive's from 3,575 to about 4,600.
Statements, the disk queue, announcements and the accessors of private state outweigh the deleted rules. The aim of fewer lines was missed.
