# Taking over from a silent source

**Problem.** After a crash, the publisher, each tier of relays and the viewers failed over one after another. Each waited for a standby's announcement, then a round trip for its
request, then two or three more for TCP slow start. A viewer whose source and standby had both died did nothing for 500 ms.

All figures are simulated. "Mid" is `raid.toml` cut to 26 s, with 10 channels, 200 viewers, a raid of 300 and the same relays, colluders and crash. Its measures are the percentages of all parts that
are later than 500 ms: in the 3 s after the crash (geometric mean over the seeds), and outside that time and the joins, which is mostly the colluders' onset. Seeds 1 to 24 were used for tuning.
All its sessions are new, so costs that arise once in a session are about ten times their usual size.

## A second source that pushes all the time

Mid, unseen seeds 101 to 116, each added to a first version of the design below.

| Second push | After the crash | Elsewhere | Worst cohort p99, ms | Overhead | Small messages to relays |
|---|---|---|---|---|---|
| Before any change | 1.49 | 0.48 | 933 | 1.220 | 99,000 |
| None | 0.72 | 0.24 | 806 | 1.224 | 97,700 |
| To every relay | 0.61 | 0.24 | 822 | 1.383 | 86,300 |
| To every viewer | 0.39 | 0.11 | 723 | 2.173 | 111,900 |
| From the publisher | 2.11 | 0.69 | 1,143 | 1.236 | 108,200 |

None was kept. The target's uplinks are 85% full, so only the relays' variant would fit, and only on large channels, where a standby that is asked in time does nearly as well. The publisher's variant was a crude one,
which sent each part to its two best homes. That doubles the upload, hides which home forwards, and the crash takes exactly those two.

## The design

- **Silence means failure.** A relay whose own next part is 50 ms late sends `Waiting` to those that it pushes to. A push that is silent for a round trip longer is hedged without an announcement, so all tiers
  move while the publisher does. Without that message, every late part of a publisher would make its whole audience subscribe twice. A `Ping` would tell the same for two messages and a further round trip.
- **Windows are opened in advance.** A distant standby is asked once for a round trip of the stream, and the publisher sends as much to each other home. The relays' BBR keeps an idle connection's window, and so
  does the simulator. Real processes have not confirmed that gain, and a sender with CUBIC loses it after an idle timeout.
- **A control link takes over** if the standby is silent too.
- **The publisher** counts a part as skipped although one colluder holds it, takes an acknowledgement of later parts as a request, and adapts its timeout for forwarding. It dials a substitute after one lost `Ping`.

The same seeds, each row without one change:

| Without | After the crash | Elsewhere | Overhead |
|---|---|---|---|
| Nothing | 0.72 | 0.24 | 1.224 |
| Relays hedge on silence | 0.85 | 0.26 | 1.224 |
| Viewers do | 0.87 | 0.24 | 1.223 |
| A control link takes over | 0.91 | 0.24 | 1.224 |
| Viewers open windows | 0.90 | 0.33 | 1.219 |
| Relays do | 0.76 | 0.28 | 1.223 |
| The publisher does | 0.81 | 0.23 | 1.224 |
| Skipped parts | 0.73 | 0.33 | 1.226 |
| The adaptive forwarding timeout | 0.70 | 0.31 | 1.225 |
| [The corrected queue estimate](bug-uplink-estimate-blocks-copies.md) | 0.71 | 0.34 | 1.227 |
| The early substitute | 0.69 | 0.24 | 1.223 |
| Viewers try a standby that is steadily earlier | 0.72 | 0.23 | 1.225 |

Differences below 0.05 are noise. The last two rows need cases that these seeds lack. On tuning seed 7 all three surviving homes withhold, and the early substitute took the late parts from 19.7 to 8.2%.
On a cut of `gusthaven-60` at 50 ms parts, the trial lowered the plays through a delaying colluder from 4,900 to 3,764 (one seed), and raised the overhead by 0.005 (six seeds).

The publisher's copies fall into the period from which `streamer_growth` takes its baseline, so in short scenarios they flatter that figure: 1.04 with them, and 1.09 without.

## When all nodes are slow at once

`outage-small` at 50 ms parts leaves every relay a tenth of its CPU time, so every source seems silent. Another build without these changes stalled a viewer on 1 of 96 seeds.

| Cumulative | Seeds with a stall |
|---|---|
| The first version | 5 of 24 |
| A feed sends `Waiting` at most every 700 ms, and its receivers wait as long | 2 of 48 |
| A home that answered its `Ping` late gets no backup copies, and is no reason for a substitute | 1 of 72 |
| The silence must exceed 80 ms, however short the round trip | 0 of 72 |
| Such a home gets backup copies after all, since a narrow uplink delays a `Ping` too | 1 of 96 |

Most of these were tuning seeds. The overhead of that scenario rises from 1.43 to 1.48, because each viewer hedges once.

## What failed

| Attempt | Result |
|---|---|
| A header beside the publisher's `Ping`, so that homes report what they hold before the failover | No gain: 0.72 either way |
| The new primary and its backups get every part that they have not acknowledged | 0.72 against 0.69 without |
| A faster first estimate of the part interval; no allowance for a peer's jitter | No gain |
| Backup copies on the first handover even if forwarding seems slow | A wrong guess for missing copies. The cause was the queue estimate |
| Asking one control link after another while all pushes are silent | A viewer whose own link is full hears nobody, and ended with four pushes. One link is now asked, after it has answered |
| Counting skips at homes that had just joined | It blamed an honest primary, and cost 1.5 s on one seed |
| Excluding slow links by the time between back-to-back parts | Large segments look the same on a fast link, so half of the gain was lost. The highest rate seen now decides |
| Opening every standby's window after 1 s | 0.56 at an overhead of 1.236. After 3 s, and only below half a round trip of the stream: 0.61 at 1.225. Never: 0.86 at 1.219 |

## The whole of `raid.toml`

Unseen seeds 5501 to 5510, one run each, on a build that also has other changes to placement and idle messages. The worst cohort's p99 is 371, 432, 438, 438, 451, 459, 467, 471, 475 and 508 ms, so **nine of ten meet 500 ms**.
Before these changes the same seeds had 389, 489, 508, 510, 528, 528, 569, 569, 623, 709 ms: two of ten. On eight other seeds, the previous release met the goal five times. The p99 of all viewers fell from 374 to 349 ms (geometric means).
The overhead was 1.232, and is 1.232.

What still stands in the way:

- If all surviving homes withhold, the stream waits about a second for a substitute. Three of five homes collude on 6% of channels.
- A relay 170 ms from the only home that got a dying primary's last part needs about 350 ms to notice and ask.
- The distant site's joins spend two to five round trips in slow start, which is about a third of that cohort's late parts.
