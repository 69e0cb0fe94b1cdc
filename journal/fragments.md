# When a fetch may return a fragment

## Problem

In the audit of `4b53e15`, a fetch in a partition exited 0 with three of a saved segment's five parts. The partition began
in mid-segment. The fetcher's side held a prefix, which a home stores after 3 s of silence, and the publisher saved the
whole on three relays of the other side.

The suspect was the exception for the last sequence of a range. That was wrong: with 14 relays silent it did not apply.
0.3.0 called a fragment truncated only if it found a successor, and none had crossed the partition. Acceptance was
the default. The record has no listings, so this is inferred from the code and the receipts; the model test reproduces it.

## Options

P4 also demands a fragment that was saved as such, from one honest acker. In a partition, that acker's listing is the same as
that of a home with a prefix. No rule over listings can satisfy both demands.

| Option | Result |
|---|---|
| Accept only if the silent relays span fewer than three domains | Safe, but fails a saved fragment in any partition, and cannot tell a thief's continuation from a lost end. Kept as the fallback |
| Accept if a later broadcast links to it | Unsafe: an encoder links to the head that it finds. `971f014` let such a link outweigh one relay's listing of a longer segment, and `explore` seed 200161 then returned a prefix. Two ackers had lost their disks, and the third was malicious |
| Accept if a relay says that it was uploaded as final | Not built. The claim is unsigned, and anyone can upload a prefix |
| The restarted publisher signs a last part | Not built. Its automatic key is gone, and it may have signed further parts |
| The publisher endorses the fragment, and holders serve the endorsement | Chosen. `Endorse` exists in `gust.2`, and 0.3.0 clients ignore it |

Holders repeat endorsements with each offer. The first version kept them only in memory, so a power loss of all holders
lost them. They now go to a file beside the open segment file, which expires no earlier than the fragment's. A new
record kind would have changed the segment format, and the control store never expires anything.

The fallback also demands that three domains may have received the fragment from a publisher. That resolves seed 77388,
which had been misread as a fork: malicious bootstrap relays concealed the homes, and two relays held a prefix.
Colluders in three domains can still do that to a client that knows no honest relay.

The same test of silent domains now applies after the newest segment. A fetch used to skip that tail and exit 0 if every
home answered, although a publisher that loses its homes saves on substitutes.

**Cost.** With three domains unreachable among the first 20 ranks, a fetch that reaches the end of a crashed broadcast
now fails, unless its range ends with an endorsed fragment. `--all-branches` keeps the parts.

## A thief's branch after a loss

In seed 20904 every acker was down or malicious, and the fetch returned the thief's segment. In five of seven such scenarios
that were traced, a malicious acker sent a part of the saved branch and withheld the rest.
A listed branch now disputes a compromised channel's segment even if nobody supplies it, so `gust fetch` exits 3.
If nobody lists it, nothing shows that it existed. P4 allows that loss, so the checker now counts it in `saved_lost_share`,
if the fetch reported a dispute, or warned of the key while no honest acker had its disk. It still reports an answer without a warning.

## Faults of the first version

| Fault | Fix |
|---|---|
| In 3 of 11 local audits, a saved fragment of a revoked key was unreachable after a power loss of all relays. Two relays were down. Both fetches ended after exactly 4 s, which suggests that a third flagged its listing as unsynchronized | Such a listing counts, since it covers the disk. A reachable relay that sends none is excused if three domains received the fragment |
| A publisher whose spool file had lost its end endorsed a prefix of a saved segment | It does not if its state shows later sequences. That left the newest segment exposed for a part's duration, so the state now records each last part too, at one more fsync a second. Raising the high-water mark instead would delay restarts |

## Results

Simulated, on 18 relays. The first generator puts a partition, publisher crashes, revocations, thieves, lost disks and a power
loss of all relays around one moment, and fetches during and after the partition.

| Sweep | 0.3.0 | New |
|---|---|---|
| 400 such scenarios: with a wrong or failed fetch | 18 | 2 |
| 1,200 others, 71,770 fetches | | 13 |
| The two open fork scenarios of [forked-fetch.md](forked-fetch.md) | 2 | 0 |
| 500 other fork scenarios: a fetch failed although an honest acker ran | | 0 |

All 15 have a thief and a partition. In 14, the fetch found one complete segment, the thief's. That remains:
it looks the same as a saved segment with one reachable acker. In the other, the library returned one of two truncated
branches, flagged, which the command rejects.

`cargo test -p gust-viewer fetch::fragments` checks 1,120 combinations of ackers, prefix holders, successors, ranges and revocations.

With the final fetcher, 250 unseen `explore` seeds had no violation, and 2 of 300 further scenarios of the first generator had one.
One is again a thief's segment in a partition. In the other, a saved fragment was unreachable in a partition after a
power loss of all relays. That led to the endorsements on disk.
