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
