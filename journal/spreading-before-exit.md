# A publisher exits only once its video is spread

**Problem.** Among 15 relays, three withholding homes and two crashes right after `gust publish` exited lost the show: the sixth copy
came from repair, up to 12 s later. With shards, the publisher gave up silently after 30 s if a few holders had left. All figures are simulated.

| Source of the sixth and seventh receipt | Result |
|---|---|
| The publisher uploads the copies | Not built: two or three times the uplink (calculated) |
| Six or seven homes | 12 of 173 publisher tests failed. Among them, a standby started while most homes were silent, and five withholding homes took 3 s to bypass |
| Links that only store, with standing from one header | Delivery and standby decisions no longer see them. Each such relay becomes a root, with five upstreams |
| **The same with `Follow`** | The relay is an ordinary child, and the publisher sends it no header or payload |

A link that delivery needs is promoted, and must accept again first. Counting it at once exceeded the bound of 2.5 s in a partition.

**Costs.** From 15 to 23 relays, these copies have receipts and cannot be evicted. After an outage the publisher uploads up to seven copies of its backlog, not five.
With five colluding homes it uploaded 1.26 copies of the stream, where the bound with five copies is 1.2.

**A wrong guess.** With seven copies, the longest outage of a file viewer on a slow link rose from 14.4 s to 15.4 s (mean of 66 seeds). Roots were not the cause:
the viewer repeated its read-ahead at every untried holder. No such repeats at all gave 11.1 s, but let a dripping holder stall it. Repeats only at measured holders give 13.8 s (18 seeds).

| Shards at the end of a show | Exit before | Exit now |
|---|---|---|
| Healthy, 24 and 40 relays | | 0.7 and 0.55 s |
| A fifth has left, all of them holders | | 5.6 to 5.8 s |
| No home spreads | 30 s | 7.5 s |
| 12 of 42 relays run | | 20 s, with a warning |

The publisher probes the missing holders and their replacements together, and uploads an unavailable holder's shard to a further rank, as repair would.
During a show it probes only after a home has returned some receipts, since busy homes would otherwise make every publisher dial 39 relays.

Only one lookup in five used to ask for more than ten ranks. If that relay was silent, a short show took the network for ten relays and got no shards.

A publisher that warns removes the files of saved segments that lack only copies. Keeping them would upload ten minutes of old video at each start, for as long as too few relays run.

## One rule during a show and at its end

The first version released a block with 12 receipts during a show, and counted only what it gave up after the end. With 11 of 24 relays off for 36 s
of a 42 s show, it exited without a warning, and six crashes then lost 21 of 41 segments (real processes). Its tests had faults only in shows of 5 s, or under 24 relays.
Five more paths were silent: a block's age, a segment's age, a full spool, copies missing for ten minutes, and a 24th relay that lowered the required copies to five.

| A block that can get too few receipts | Result |
|---|---|
| Release it, and warn | Not built: the publisher still has the video when the relays return |
| Keep it in memory | Not built: four such blocks fill the window, and later segments get no shard at all |
| Put its segments into a new block | Not built: it discards the receipts, and stores the shards twice |
| **Keep its manifest and receipts, and read it from the spool for a retry** | After outages of 36 and 150 s, the exit took 0.9 to 6.5 s and every block was spread |

One block is retried every 30 s, and one more after each success. So a network that stays too small gets a constant load, whatever the backlog.

**Costs.** An exit from such a network always takes 20 s. The exit removes the files of these blocks, as it does for missing copies. A kill leaves them,
and the next run uploads them again, so they may take only half of the spool. Segments that lack copies still leave after ten minutes:
they share the queue of unsaved segments, and the relays' repair makes those copies.
