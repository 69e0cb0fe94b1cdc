# The last wrong answers of the model test

All figures are simulated. Five wrong answers had no deterministic test. Each now has one in `gust-testnet`: three are fixed, one is narrowed, and two
further cases are impossible.

## A list that denies the relays that a client knows

In seed 604,232, two colluders and one honest relay were wiped and alone. The colluders listed the three as the whole network and confirmed, the honest one
answered "unknown", and two lists of three were a quorum. The client knew eight relays.

| Option | Result |
|---|---|
| Silent introducers always count as against | An old link whose relays have mostly left never gets a quorum. Not built |
| One "unknown" vetoes | One liar then fails every read. Not built |
| A disputed majority without a lead of six needs confirmations from over half of the client's introducers | Chosen. A list of 20 needs 11 anyway, so only small networks notice |

It costs a confirmation where a network of under 20 relays has lost half of a client's introducers, and one of the rest lies or has just lost its disk.
A client that reaches only colluders still cannot know.

## A quorum from both sides of a healing partition

In seed 7,079, nine registrars answered at once from the smaller side. The partition healed, and 3 s later the retransmitted dials of two colluders
completed the quorum. The read waits for the requests that are not overdue, and all were. Majorities that share only liars guarantee nothing, so that
wait is the whole defence.

| Option | Result |
|---|---|
| Always wait for overdue requests | Half a second for each read with an absent relay, and the dials had failed or would next be repeated after 4 s. Not built |
| Begin the round again after a late answer | The second round can fail where the first succeeded, as with a slow registrar. Not built |
| Keep the quorum, dial the silent relays again, and wait up to 1 s | Chosen. It follows only an overdue answer that took 1 s and three times the median, once, and omits relays that refused |

The oracle had excused such lists, and no longer does. Colluders that a partition does not separate still hide a show.

## "Not saved" without the holders

A restart that has lost a segment's file asked the homes in reach, and called the segment unsaved if they did not restore it (seeds 603,496 and 400,639).
The signed state `Abandoned` was true, since it says only that the signer knows of no save. The message was not.

A receipt counts only from a named holder that has an index with the hash. So the publisher says "not saved" only if every named holder gives a conclusive listing
without such an index, and otherwise "may not be saved". All but two, the readers' rule, would let two liars decide. It waits up to 1.5 s more for a holder that has yet to connect.
The event stays `abandoned` and gains `confirmed`, since a program that counts segments would miss a new event. The accepted limit `HoldersOutOfReach` is gone.

## A pipe's `restart` gap

A pipe asked only its control relays, which can all be on the primary's side of a partition.

| Option | Why not |
|---|---|
| Every pipe reads a quorum | 150,000 pipes would dial each registrar 100,000 times at the show's end (calculated) |
| Only after one of its relays has fallen silent | With 5% of the relays absent, that is still a quarter of the audience (calculated) |
| A sample of random relays | Near an even split it is wrong half of the time, and the registrars' majority can be the network's minority |
| The restart reads a quorum, and marks its first header without one | It delays every start in a partition, and a slow read would make a healthy show's viewers exit 4 |
| The closing record says whether the show was registered | Exact, and free for a healthy show. It needs a new field, and does not cover a raid. This is the way to close the rest |
| **A pipe that has a link to a registrar reads a quorum** | Chosen. The registrars' own capacity bounds that number, and it includes nearly every pipe of a channel that 20 relays can carry |

A pipe without such a link keeps the wrong answer, and an expected failure.

## Found by the audit, on real processes

**A newer key repeated saves that it could not vouch for.** A restored state directory merged the holders' close, whose last segments its journal lacked. Once
their key was revoked, the newer key's record called them saved, and every fetch of the show exited 1 as "unreachable". The record now ends before them and stays open, so
a fetch delivers the rest and exits 4. A reader could call such segments revoked instead, but would then skip video whose vouch is still on its way, and trust a thief's record for the reason.

**A killed show's directory entry took the next run's title,** also an unlisted one's. A profile belongs to the channel, and names no show. It first counted once a head of the listed
broadcast was at most 5 s older than it, which still leaked if one home reported the killed show's head and the next run began 2 or 3 s after it (12 of 12 simulated runs).
The head must now reach the profile's sequence, and surveys repeat for 5 s so that a change during a show still appears at once. Ending the entry at any later header would make each revocation look like the end and the start of a show.

**A resumed primary and its standby started together,** in 3 of 192 trials. If no claim was first at most homes, each waited by its index at its own highest-ranked home.
Encoders that reached different homes both had index 0, and tied exactly. Others met by chance, since a link that had yet to claim delayed only the older claimant by 5 s.
In simulation the primary missed up to two homes, and two restarted while both waited:

| Rule, each added to the last | Forks | Mean time to a start |
|---|---|---|
| Before | 18 of 2,800 | 7.9 s |
| An encoder behind a current claim waits the whole 8 s. The first waits 1 s more for each home where it is not | 2 of 1,200 | |
| Substitutes count toward no majority, and a new link restarts the later claimant's wait too | 1 of 2,800 | |
| Nor do links that are over 2 s younger than the claim | 0 of 3,600, of which 800 were unseen | 9.8 s |

The lost time was that of false majorities, and a start without another claimant is unchanged. This is no mutual exclusion: lying homes may delay a start only by 8 s, so
two timers can still end together. A record of the intent to start, written and then read at a common relay, would be exact, and would leave empty broadcasts behind. It was not built.

## What is impossible

Each has two histories in which one node receives the same messages, and the design requires opposite results.

| Case | The other history | Why that one decides |
|---|---|---|
| A default fetch misses a show that only a minority has saved | Those relays have departed, and there is no such show | A fetch must exit 0 with a fifth of the relays absent. The alternative is that a minority saves nothing. The publisher warns |
| A cut-off primary returns to relays that have not learnt of a takeover | The homes have departed, and there is no standby | The stream must continue on substitutes. Any finite wait only moves the bound, and a quorum would stop a minority from streaming. The fork is detected |

## Blocked ranks

`gust publish` exits 1 if the channel's first 64 ranks block it. A record could name later holders, but live viewers and carriers find the stream by rank,
so nobody could watch it. That has no small fix.

## Unseen seeds

Seeds 800,000 to 806,499 ran with the first four fixes. All eight violations also show without them. Only 800,597 is fixed. The other causes are read from the histories.

| Seed | Violation |
|---|---|
| 804,748 and 806,258 | A revocation split a show in a partition, and the viewer got the second broadcast without the first one's record. It named the first `restart` or `revoked`, where `unknown` was true |
| 801,744 | The same for a pipe, whose `revoked` gap covered the second broadcast |
| 801,727 | A file passed a takeover, and named the last part of a paused primary `unavailable`, which was saved 6 s later. It exited 4 |
| 800,597 | A default fetch had not ended after 25 minutes. Three colluders kept listing a segment that no honest relay had, and answered each request as busy. Their requests timed out in turn, so one was always awaited. Being busy now excuses a claim only until the fetch's deadline of five minutes |
| 805,922 | A rewind still waited at the end of the run, after a killed broadcast that its restart had met in a partition |
| 806,038 | A rewind exited 4 with an `unknown` gap after a restored backup, a revocation and a vouch |
| 804,638 | `gust status` exited 4 for a revoked thief's open show |

Later changes of timing hide 800,597 and 801,727. A wrong guess: the sweep looked clean for an hour, because its output was searched for a word that it does not print.

Of seeds 900,000 to 900,749, on later code, two have a violation that was not traced. In 900,194 a rewind has an `unknown` gap over available video, and in 900,375 a pipe has a `revoked` one over saved video.
