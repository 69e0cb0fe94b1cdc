# One in-memory network, and a model test on it

All figures are simulated: real state machines, in virtual time, on one machine.

## The problem

Five in-memory networks each ran one role against scripts, so no fast test saw a publisher, relays and a command
disagree. Exit codes were computed in the command crate, and only tests with real processes reached them. The coming
redesign of fetch and the viewer needs a gate that judges what a user gets.

## How commands run

| Option | Result |
|---|---|
| Use the simulator | It models bandwidth and CPU, takes scenarios and not calls, and has actors in place of the commands. Not tried |
| Rewrite `gust status` and `gust fetch` as single state machines | Whatever is later added to the asynchronous layer escapes the test. Not tried |
| Run the client library on tokio with a paused clock | Its `select!` is random, and verification runs on other threads. Not tried |
| **Poll the library's own futures, with a thread-local host in place of sockets, clocks and seeds** | Chosen. It costs about 130 lines in `gust-transport` and `gust-platform`, and no signature changed |

The decisions of `gust fetch` moved to `gust-net` for this. The model still imitates `gust key revoke`, `gust key vouch`
and `gust raid` with the library calls that they make.

Connections follow TCP: a cut holds messages back, and a dial is retransmitted. The older networks lost both. That
difference failed one of 123 moved archive tests: a cut-off holder's offers waited on unanswered dials, and caused up to 14
copies when the partition ended. A round now closes such a link, which leaves at most 10.

The scripted relays of the viewer's and the publisher's tests remain.

## What it finds

Seeds 10,000 to 11,999 took 37 CPU-minutes in the development profile. A seed counts once for each class.

| Class | Seeds | Cause |
|---|---|---|
| `FetchFailsAfterRecovery` | 202 | Mostly departed relays, which count as silent holders; also vouches for segments that were never sent |
| `StatusFailsAfterRecovery` | 171 | Departed relays |
| `ViewerFailsAfterRecovery` | 122 | A rewind waits for those; a pipe waits after a revocation in its outage |
| `FalseAbandonment` | 63 | A power loss empties the spool file of a saved segment |
| `UnreportedSegment` | 21 | A kill between sending and spooling a part |
| `FalseOfflineReason` | 13 | `not_live_yet` after a restart, or an earlier show's `ended` after a partition |
| `ViewerDeniesSavedVideo` | 12 | A `revoked` or `restart` gap over saved video |
| `WipedSideHasQuorum` | 10 | Two relays with empty disks, alone in a partition, found a network of their own |
| `LosingBranch` | 5 | Vouches decide a fork sequence by sequence |
| `FetchDeniesSavedVideo` | 4 | "Partial", "not found" or "left out" for a saved segment |
| `ViewerSkipsPendingVideo` | 4 | Slow saves at the start of a show |
| `FetchOmitsSavedVideo` | 1 | A thief's show within a pause makes the default fetch return only what follows it |
| `RewindEndsEarly`, `CommandTimeout` | 1 each | Not traced to their causes |

`HonestFork` showed in earlier runs: a standby started just as a paused primary resumed. No seed lost a saved segment.

| Successful | A fifth absent | A fifth colluding, 5% absent | Target |
|---|---|---|---|
| Named closed show, of 800 | 69.4% | 99.75% | 99.9% |
| Default fetch of it, of 800 | 13.6% | 99.6% | 99% |
| Named open show, of 400 | 46.8% | 99.25% | 99.9% |
| Default fetch of it, of 400 | 40.8% | 98.75% | 99% |
| `gust status`, of 1,200 | 27.0% | 99.1% | 99% |
| `gust shows`, of 1,200 | 100% | 100% | 99% |

Among the accepted limits, colluders that span a partition hid a show or a record in 8 seeds, and relays that joined
during one did so in 14.

## Whether the oracle sees defects

Each mutation of the product ran on the first 100 or 200 seeds of an earlier version of the scenarios.

| Mutation | Finding |
|---|---|
| No check of the payload hash | `WrongBytes` in 3% |
| The viewer reports no gap | `UndeclaredSkip` in 14% |
| A fetch ignores unreachable ranges | `FetchOmitsSavedVideo` in 10%, `FetchReturnsOldShow` in 1% |
| A fetch keeps revoked segments | `RevokedVideo` in 5% |
| Two domains suffice for a save | `FalseSave` in 98% |
| Retention of 72 s | `LostSegment` in 76% |
| `gust status` needs no quorum | Weak: `FalseOfflineReason` in 1%, and `FalseOffline` only within accepted limits |
| A viewer gives up on a hole after 1 s | Weak: one more seed with `ViewerSkipsPendingVideo` |

The last two first showed nothing. Shows were too short for a status query to end within them, and with unlimited
bandwidth a backlog arrived at once. Longer shows, reads at the start of a partition and delayed uploads were added, and
these two checks are still the least exercised.

## Wrong guesses in the oracle

- A raid notice named the publisher's own head, which a cut-off publisher has not released. `gust raid` asks the relays.
- Overlapping signatures counted as an honest fork. Only released ones do, since a cut-off encoder may sign into its spool.
- A show counted as closed when its publisher exited, which can take 30 s after the last save while relays are silent.
