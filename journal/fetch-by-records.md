# A fetch decides by records and indexes

## The problem

A fetch inferred what existed from listings and silence. Three silent domains among the first 20 ranks could hide a
show, so they failed it. A fifth of the relays absent nearly always gives three.

| Successful, simulated | Before, 2,000 seeds | After, seeds 300,000 to 301,999 |
|---|---|---|
| A fifth absent: named closed show, of 800 | 69.4% | 100% |
| Its default fetch, of 800 | 13.6% | 100% |
| Named open show, and its default fetch, of 400 each | 46.8%, 40.8% | 100%, 100% |
| A fifth colluding and 5% absent, the same four | 98.75% to 99.75% | 100% |

The named fetch was a range before, and is a show ID now. On real processes (debug build, 60 relays on four CPUs, one
random 12 paused and then killed), the default fetch was right for 30 of 30 shows both times. It took at most 0.32 s, and 1.1 s in a second run.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who waits | `RangeFetcher` only reports the item at its cursor, and polls while that has a defect. `Fetcher` and the viewer apply one table with their own timeouts | Upload deadlines and `is_conclusive` inside the fetcher, which the viewer then second-guessed |
| How records are read | A `RegistrarRound` beside the search. The search also asks its own connections, which suffices for a final show | Counting a quorum on the search's connections. Planned while the round had fixed timeouts and 36 dials; not built once it had neither |
| Holders that the storage order lacks | A roster lookup by ID | Pointers, which any relay could invent |
| Silent relays | Absence needs no answer from a relay that is 0.8 s late. Only a saved segment that nobody supplies waits for every timeout | |
| The last show | The newest is fetched. If it yields no playable segment, its gaps are named and the one before is tried | Choosing by records alone, which misses a revoked show with old vouches |
| The tail of a fork's loser | An explicit vouch raises the broadcast under which the identity key lists the same hash. A range that starts inside a fork first lists the fork's start | Matching any key's index: a thief copies the vouched hash into its own broadcast, and gains its authority |
| False claims | A holder whose claims have been awaited for 4 s without a needed part is still asked, and no longer awaited | A deadline per sequence: 256 invented claims in a gap cost one each |
| A gap inside a broadcast in a recording | Allowed if a statement in the file counts it and none states it as saved. Pending makes `gust verify` exit 4 | Always allowed with a marker, which lets anyone cut any recording |
| An excerpt | Verifies with 0 and a note; `--complete` rejects it | Exit 4, which breaks every script that fetches a range |

## What the model test found in the new code

| Seed | Finding | Cause |
|---|---|---|
| 36 | Exit 1 after recovery | An unsaved segment without an index followed a gap, and no statement could justify the omission. It is left out too |
| 300,463 | The previous show, with exit 0 | The show was chosen without a quorum, and a background retry that succeeded later cleared the error |
| 300,619 | Exit 4 for an ended show | The closed record was lost with the publisher's power. An end marker now closes a broadcast |
| 300,707 | "Revoked" for saved video | Its vouch lay beyond a partition. In an open broadcast of an unrevoked key, that is unknown |
| 311,376 | Exit 0 without the last segment | An open show's range ended a second before the fetch, and that segment was saved within the second. Indexes now extend it |
| 310,878 | A cut segment in place of the saved one | A restored backup signed an earlier end, and only colluders had the rest. The oracle counts it as `UnprotectedLoss` |

A wrong guess in the oracle: it first counted "not found, the broadcast is not closed" as a denial, in 4% of the seeds.
That is true of saved video beyond a partition, and comes with exit 4.

## Slow links

Real processes, 150 kB through 30 kbit/s with a queue of 3.6 s, whose minimum is about 45 s. One run each, so the order is
only indicative.

| Version | 6 relays | 30 relays |
|---|---|---|
| Round and search at once, fixed timeouts | 92 s | |
| Timeouts from the fastest handshake | 93 s | |
| The search takes its relays from the round, and waits for a slow one | 58 to 82 s | Exit 1 after 16 s, twice |
| Timeouts also double when most relays miss them; the round's follow its median; the search gets its own 15 s | 58 s | 123 s |

The fastest handshake alone gained nothing: a token bucket's burst makes the first one fast. With 30 relays, 33
connections are still open at once, and two thirds of the bytes are overhead.

## What it gives up

A fetch now promises registered shows only. With three of six relays on each side of a partition, neither side
registers and both have a read quorum. A fetch there exits 0 without the other side's saved show, and can return an
unrevoked thief's video. The former rule exited 1 in both cases. A majority for reads would close this for an even
number of registrars, and would fail every read in a network that lost exactly half. It was not built.

The fetch grew from 5,610 to 6,850 lines. The inference that went had 830. The search, the judging of branches and the
reading of seals and vouches remain, and records, shows and signed ends came on top.
