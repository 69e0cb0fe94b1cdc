# Fetching a forked channel

## Problem

Fetching on forks had been patched six times ([random-faults.md](random-faults.md), [audit.md](audit.md)), and
0.2.0 still failed `explore` seed 2287 and audit findings 34 and 35. Each patch adjusted one predicate, which decided
from unsigned claims which segments were worth downloading. The choice among branches was thus spread over
requesting, waiting and releasing, and assumed two branches throughout.

A seeded model showed the extent: up to six chains that diverge and end at any part, stored on random relays, of
which up to three in four crash, drip, delay, alter or list segments that do not exist. The 0.2.0 fetcher failed 157
of 300 seeds: 68 omitted a branch that an honest relay held, 50 returned a prefix as a further branch, and 18 took
over 10 s. With honest relays only, its result depended on round-trip times in 82 of 300.

## Options

| Option | Result |
|---|---|
| A seventh rule in the predicate | Not built. Any rule that omits a download because of a claim can be steered by a false one |
| List every header, and download only the chosen payload | Not built. It changes the wire protocol, and saves traffic only on forks |
| Retrieve every claimed segment, then rank the set with a pure function | Chosen. A claim is resolved when a verified segment contains it, so prefixes cost no download |

`--all-branches` exports the whole set. Repeating `--rival-of` would take one fetch per branch, and cannot meet 10 s.

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| Finding 34 | A link outranked completeness | The ranking in `docs/storage.md` |
| Finding 35 | A rival of part 0 that reaches a relay without the channel is stored as a one-part segment. `--rival` chose it, and a later check discarded it as a prefix because the broadcast continued. Reproduced with real processes | Truncation is judged per branch, before the choice |
| A shortened branch was never repaired, and was lost with its ackers | Relays took it for a prefix of any longer segment of that key | Inventories include every segment |
| A third complete branch, or a fifth fragment, was not repaired | The receiver had no room but counted as a copy | Higher limits for repair and for longer fragments |
| A substitute's branch was omitted from a long fetch | The relay closed its idle connection, which discarded its claims | Claims outlast one closed connection |
| A rival broadcast made a lost sequence "never published" | Only one branch of the next sequence was consulted | All are |
| `explore` seed 12160 | A thief continued the broadcast after a crash, so the saved fragment looked like a prefix | It is returned if three domains hold it and fewer than three are silent |
| `explore` seed 65891 | That rule returned a prefix although two malicious relays listed the whole segment | Any longer claim makes the fragment truncated |
| Two of 600 later fork scenarios | That rule counted as silent the relays that had listed the fragment and then misbehaved | Their listings count |
| On separate machines, a fetch past the end of a crashed broadcast failed whole, 2 s after all relays restarted | A home that was catching up, or was banned, counted as a sign of a partition. The record does not show which | The fetch waits up to 4 s for the first, and ignores the second |
| `explore` seed 5747 | Malicious bootstrap relays concealed the homes but pointed to an honest holder of a prefix | Such a holder is asked for the storage order |

Seed 2287 had been misread. The returned rival was not revoked: a stolen newer key had backdated over the streamer's
revoked segment. Nothing signed separates that from an ordinary recovery after a leak. Comparing the sequence with the
key's serial was rejected: it misses a thief who does not backdate, and a revoker's fast clock would dispute honest segments.
The unrevoked segment still ranks first, the saved one is now returned beside it, and the checker accepts exactly that case.

## Wrong guesses in the new design

| Version | Model seeds that failed |
|---|---|
| First | 12 of 5,000. A truncated segment that ranked first made its complete rivals unreachable. The timeout was suspected first, wrongly |
| With that fixed, and the timeout applied to the next sequence's only holder | 1 of 20,000: holders of one claim were asked one after another |
| All holders asked at the timeout | 5 of 500,000, at 10.2 to 10.8 s: each liar claimed a different next sequence |
| A fixed deadline for the next sequence | 0 of 500,000 unseen seeds |

`GUST_TEST_SEEDS=600000..1100000 cargo test --release -p gust-viewer fetch::model::every` repeats the last row.

## Open in 0.3.0

[fragments.md](fragments.md) resolves this case.

A plain fetch calls a saved fragment unreachable if a thief continued its broadcast and a malicious relay lists a longer
segment that it withholds. A lost complete segment looks the same (seed 65891), so the fetch fails instead of guessing.
`--all-branches` saves the fragment, and exits 1. Two of 4,000 fork scenarios had this case.

## Results

Simulated: random 18-relay scenarios with one to four thieves or equivocations on one channel, revocations, crashes,
partitions and four malicious relays, each followed by cold fetches of up to 45 saved segments.

| Version | Scenarios | A fetch failed although an honest acker ran | A fetch returned other bytes, and every acker was down or malicious |
|---|---|---|---|
| 0.2.0 | 400 | 21 | 8 |
| New | The same 400 | 0 | 8 |
| New | 2,000 others | 0 | 45 |

Later sweeps of 4,000 more had five failures, all of them saved fragments called unreachable; three are fixed.
The final code had none in 1,000 others.
Each version was judged by its own checker. The last column remains: once the saved branch is lost, a fetch returns
what is left.

Real processes, 1 GB unforked, 20 alternating runs each on a shared machine with a load average of about 50:
0.2.0 took 1.11 to 1.73 s, median 1.34, and the new fetcher 1.17 to 1.85 s, median 1.37. Two earlier comparisons
had the new one about 7% slower and 3% faster.
These runs predate the fsync of the output, which adds the time that the disk needs.
