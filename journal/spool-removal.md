# When a spool file may go

Three owners removed files, each after its own timeouts: the segments that awaited copies, those that awaited shards, and the encoder of
blocks. Scripts on real processes lost saved video through each. The spool now has one function that removes a file, and it counts
every saved segment that goes before it is spread or past retention. Such a count makes the exit code 4.

## The order of required copies

| Option | Result |
|---|---|
| In the budget of spare copies, as before | One copy in 4 s. 20 of 24 saved segments were not fetchable after 30 s |
| Equal to a missing domain, oldest first | A backlog is saved later: `a_backlog_is_saved_on_a_wide_uplink_while_the_push_is_behind` failed |
| After every missing domain | Not built. A saved segment would wait for the whole backlog, without a bound |
| After them for 2 s, and then equal | Chosen. That test passes, and 0 of 24 are not fetchable |
| Paced by the estimate of the uplink | Not built. The estimate comes from the push home's acknowledgements, so a colluder could restore the old delay |

## Cost

Parts that the first channel's streamer uploads for each part that it signs. Simulated, seeds 11 to 13.

| Scenario | Before | After |
|---|---|---|
| `smoke` | 1.00, 1.02, 1.02 | 1.00, 1.02, 1.02 |
| `withholding-homes` | 1.31, 1.40, 1.30 | 1.30, 1.45, 1.31 |
| `outage-small`: all relays pause for 10 s of 32 | 2.27, 2.29, 2.41 | 2.62, 2.61, 2.74 |
| `pause` | 1.79, 1.86, 1.99 | 2.18, 2.15, 2.42 |

Each second of an outage now costs its required copies at once: five, and up to seven among 15 to 23 relays. With scripted relays, which
do not fetch earlier segments, the 10 s after three homes fail cost 1.59 copies, where the test allowed 1.5. On an uplink of 1.2 times
the stream, a home that stores nothing costs 1.51 copies in 3 s where it allowed 1.3, and the slowest part takes 461 ms.
A next run has no receipts, so it uploads every copy of a file again.

## A full spool

Pausing whenever the spool is full would stop a stream for good on a network that cannot spread, and each pause begins a new broadcast.
Dropping at once loses video that relays were about to take. It therefore pauses while relays are out of reach or take uploads, and drops
saved video after 20 s of neither. On such a network those 20 s have long passed when the spool fills, so the stream does not pause.

Counting every further copy as progress made an exit wait 34 s among relays that were mostly full. Only a save or a spread segment counts.
