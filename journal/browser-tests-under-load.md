# The browser suite under load

One failed test fails a CI run, and the suite has about 200. Plain reruns cannot show a rate of one in 10,000, so the tests were read for races,
and rerun in conditions far worse than those of CI. All figures are from real processes.

## Method

Tests ran in random order, 10 to 13 at once on 8 cores of a machine with a load average of 100 to 250. CI gives each two cores, and one uses 0.55.
A second program stopped each browser, relay, encoder and publisher process about once a minute, for up to 0.8, 1.5 or 2 s. After 15% of its waits,
a test slept for up to 2.5 s.

Load alone found nothing in 172 tests. The stops and the reading found the following.

## Faults of the player

| Symptom | Cause | Before | After |
|---|---|---|---|
| A killed publisher's recording was refused after a revocation | The player cut off the partial last segment and verified the rest again. The vouch for the previous segment often lies in what is cut off | 7 of 31 | None of 27 |
| With MSE, frames were repeated | While Chromium's audio process is stopped, `currentTime` stands still and the picture goes on. The skip to the live edge then went back by up to 12 frames | 10 of 11 | None of 31 |

The first was long taken for a recording that had not been flushed. That guess was wrong.

## Faults of the tests

| Test | Race |
|---|---|
| Joins at an old keyframe, and others | A sleep stood for published video. If the publisher goes live late, the first frame is the live edge. That fits the one failure, which did not repeat. An unknown head was ruled out: 40 cold joins all knew it at their first fragment |
| A kill or a stop of the publisher | The encoder's exit stood for input that was read, or saved |
| A delayed feed | The state may return to `live` while the delay passes the bound |
| A skip needs a stall | A stop of the GPU or audio process freezes no timer of the page |
| A link that slows down | See below |

## The slow link

A stream of 3 Mbit/s meets a link of 1 Mbit/s. The figure is the time until 5 s of a lower rendition have played live.

| Link and viewer | Runs | Over 20 s | Timeouts |
|---|---|---|---|
| A proxy in the test process, `--only-relay` | 30 | 3 | 1 |
| The same, with a schedule that makes up for late timers | 79 | 4 | 0 |
| The same, five relays, ten tests at once beside a compiler | 45 | Over 19 | 19 |
| A receive buffer fixed at 128 KB, `--only-relay`, and stops twice as long | 32 | 1 | 0 |

Linux had grown the proxy's receive buffer to as much as 5 MB, which is 40 s of that link. A viewer with `--only-relay` never replaces its connection,
so each probe of the higher rendition cost 5 s, and the next began before the queue had drained. The test now uses the last row.

The third row is a weakness of the viewer that remains: on a starved machine, the link stayed full even at the lowest rendition, and the state alternated
between `live` and `stalled` for 100 s. With four tests at once, none of six runs stalled. Hedges that duplicate parts are the likely cause, but no trace shows it.

## Causes not found

- Firefox's page was once closed before its first navigation. That did not repeat in 154 launches that did only that, nor in the other runs.
- After `audio`, `auto` once played no video for 60 s. In 97 such switches, video returned within 7.2 s. Each failed step up doubles the wait
  to at most 64 s, which exceeded the tests' timeout. That is now 100 s.
