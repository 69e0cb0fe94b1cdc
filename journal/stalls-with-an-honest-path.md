# Why viewers with an honest path stall

The scenarios are those of `scenarios/known-issues`, simulated. "After" is a first version of [the silent-source changes](silent-sources.md), with [the publisher's larger window](bug-upload-window-on-long-paths.md).
Every expected failure still fails.

| Scenario, seeds | Time not live, before and after | Traced cause | What is left |
|---|---|---|---|
| `long-round-trips`, 1 to 3 | 2.06%, 0.21% | The publisher's window could not grow | One seed of three fails P5b. Its cause is not traced |
| `withholding-homes`, 1 to 12 | 1.70%, 1.19% | Not traced here. Elsewhere, a home that forwards half of the parts proves itself with one, and the others request the holes after 700 ms | All twelve fail. A proof by several consecutive parts is untried |
| `slow-link-failover`, 1 to 12 | 0.42%, 0.52%; the seeds range from 0.03 to 1.7% | In two traces the crash took source, standby and most relays that referrals named, and no part arrived for 3 s. Up to three pushes were pending by then, and their duplicates took a further second of the link. A link of 1.5 times the stream cannot regain that before the 5 s limit | No gain. Early hedges are off on such links |
| `overlapping-faults`, its own seed | 0.50%, not measured | An eclipse and 600 ms more round trip at once. The one honest relay had to fetch the channel, and sent later parts first. Its push expired 90 ms before its first part arrived, and a colluder had the next turn | No attempt beyond the earlier takeover |
| `one-way-partition`, its own seed | 0.53%, not measured | The judged outages are 1 to 2 s on channel 1, at the end of the partition | Not traced further. [Substitutes now find each other](bug-substitutes-miss-the-push.md), which may help its start |

Three pushes in these traces were cancelled within 300 ms of their first part, because an overdue push expires 2 s after its request. A longer life for a push whose relay has accepted and is still fetching is the next thing to try.
`volunteers.toml`, seed 207, was not run: it simulates 760 s, and any change of a message draws a new run.

## A second look

Simulated, after [the changes for slow links](slow-links.md). None of these attempts was kept, since none is beyond the spread between seeds.

| Scenario | Finding | Attempt | Not live, without and with it |
|---|---|---|---|
| `withholding-homes`, 8 seeds | Not traced again | A new primary is proven only if the three parts before are replicated too | 1.76%, 1.83% |
| | | A home asks the publisher for a skipped part after 300 ms, not 700 | 1.76%, 1.69% |
| `overlapping-faults`, 8 seeds | In the trace of seed 1, an eclipsed viewer dialled a dozen relays in 4 s. Only a colluder delivered, until it was banned, and play resumed when the eclipse ended | An overdue push lives for 4 s, not 2 s | 0.17%, 0.14% |
| `small-relays`, 4 seeds, established viewers | Not traced again | A relay whose uplink is fully committed sends other relays nothing before the newest keyframe | 3.0%, 3.8% |
| `one-way-partition`, seed 1 | The longest outages are not at the partition's start. The revocation that was made inside it reaches the viewers outside 22 s later, at the heal, and the first part under a new key follows after 1.7 s | None | |
| `wide-storage`, one slow rewind | Three colluding holders in a row answered `Busy`, which took 0.2 to 0.4 s each. The search widened only after a second | None | |

`starve-most` on seed 201 recovers in 4.6 s, and a joiner still learns the revocation after 11.6 s. `surge-and-raid` on seed 8802 recovers in 5.2 s. Neither had a new attempt.
`file-viewer-recovers-slowly.py` still fails for all four viewers, which play a sixth to a third of what they receive, so hedges of keyframes are not its cause.
