# Bounding the cost of fork comparison

## Problem

At 600 relays fork comparison made 79% of the relays' signature checks and held 39% of their simulated memory. A third of the
references in offers were over 10 s old. With 48 forks in `witness-fork-600`, both seeds that we tried missed the 10 s, at 12.4 and 11.4 s.

All figures are simulated, one run each, and count what an honest relay receives during and after the raid. "600" is
`witness-fork-600.toml` with 48 forks, and "150" is a quarter of it. "Absent" replaces the malicious fifth by relays that lost power.

## The least that the promise needs

A relay has about 1,250 control links at any network size, and each shows one header in 5 s. It must verify the distinct ones, at most 250 a second.
Each needs six lanes, since any one relay of a viewer may be its only honest one. In a healthy network every lane ends at a witness that
already holds the header, so a lane needs only an equality test: a digest out, and a bit back. That is at most 1,500 references a second to
contacts, as many through the relay as a contact, and no further signature check. Nothing in it depends on the length of a part.

## Where the cost was

| Cause | How we knew |
|---|---|
| A contact fetched, verified and kept every header that passed through it | 146 whole headers a second in the lanes of homes. About 450 at 6,000 relays (calculated) |
| Gossip ran at its cap although no relay had failed | 570 references and 170 whole headers a second |
| Every relay that gossips a chain end, and every substitute, passes it back to all holders | 599 `Compare` a second, each verified twice |
| The budget's floor was 50 headers a second, under the 170 that a relay is shown | 222 MiB of waiting tasks |
| A held header was verified again for each reference to it | Only in the simulator, whose table forgets a check when another copy arrives. Each header's own copy of the delegation was a real second check |

**The old references were not a sign of overload.** A malicious relay that answered pings and no offers counted as busy for 21.5 s and then as
silent. Its whole queue then went to substitutes and to gossip, just as the raid began.

## Options

| Option | Verdict |
|---|---|
| A viewer shows each checkpoint to one link in turn | Not built. One time in five that link is malicious, and the fork waits 5 s more |
| Two or three lanes for each relay | Not built. One honest home would no longer suffice |
| Witnesses countersign checkpoints, and a viewer shows only those that lack signatures | Not built. It needs about 10 of 16 signatures to match five homes (calculated), which every viewer would verify |
| The contact acknowledges at once, and reports later what the witness lacks | Not built. A partition between the two messages loses the header |
| **The contact asks the witness by reference, and answers the offer with the result** | Chosen. The origin keeps the header until a witness or a contact has it, and the old path remains for a wanted header |

A query names the witness, so the contact computes no rank order. Nobody remembers who sent it, so a home confirms only a header whose verified chain it
has. Otherwise a second viewer of a rival would never get the chain end that exposes it.

Offers gained an ID. Before, a late answer from a replaced contact could acknowledge a later offer on the same link.

## Each change

Messages, KB and signature checks a second for each relay. They include the viewers' `Show`, which is 320 to 400 messages and 150 to 195 KB in every row.

| Step | Run | Messages | KB | Checks | `Compare` | Gossiped entries |
|---|---|---|---|---|---|---|
| Before | 600 | 1,270 | 726 | 2,590 | 599 | 740 |
| Queries; a busy witness is never silent; a verified flag and one delegation; floor of 400 | 600 | 846 | 516 | 339 | 264 | 750 |
| The same | 150 | 700 | 419 | 186 | 220 | 660 |
| A witness that has forged is skipped, and is not silent; gossip is paced | 150 | 397 | 207 | 90 | 0.1 | 0 |
| Before | 150, absent | 902 | 535 | 1,346 | 307 | 820 |
| All of the above | 150, absent | 686 | 416 | 185 | 205 | 780 |
| A lane with a live substitute has not failed; contacts that have failed are avoided | 150, absent | 625 | 334 | 158 | 147 | 5 |
| All, and no false chain ends from viewers | 600 | 426 | 215 | 145 | 0 | 0 |

The rows of 600 before and after have different seeds. Between relays, the last row has 108 messages and 65 KB against 903 and 542 before. Of its references, 1.1% are over
10 s old; rewinds and replays are among them. The checks before include the simulator's repeats, which we did not separate, so a real relay gains less than eighteenfold.
The state at 35 to 40 s fell from 3.1 MiB for each relay (600) to 0.8 (150). The last step was not run with absent relays at 150. In
`quarter-lost.toml`, the worst relay's work fell from 4.5 to 2.3 times its bound.

With a fifth of the audience of 150, parts of 50 ms cost 113 messages, 60 KB and 44 checks, against 111, 52 and 35 at 200 ms. The history has a fixed size, so it covers less time.

We first expected the end of the busy timeout to stop the gossip. It did not: all remaining silence came from relays that had been banned for a
forgery, which a relay may not dial. And with a fifth of the relays absent, 5.8% of the channels have three silent homes for as long as the leases last.

Most chain ends were false. When a viewer gained a link in the second before a checkpoint, that round took the live edge for an end, and delayed the
checkpoint by up to 3 s. Homes hold the successor and ignore such an end, but a substitute must pass it to every holder.

## Time until the branches meet

In seconds, over 48 forks. About 3 s is the wait for a chain's end. A query adds one round through the contact, 0.1 to 0.3 s in the median.

| Run | Before: median / p90 / last | After |
|---|---|---|
| 600, seeds 102 and 103 | 3.9 / 8.5 / 11.4 | 4.1 / 4.6 / 9.0 |
| 600, seed 101, after the first step | Last 12.4 | Last 5.0 |
| 150, absent | 3.4 / 3.9 / 4.0 | 3.4 / 4.5 / 4.9 |

The fork that took 9.0 s was not traced; the next slowest took 6.5 s. `fork-without-homes.toml` passed six new seeds.

## What each rule is worth

Each rule was switched off alone, and the directed tests of fork detection were run, except the three slowest.

| Rule | Tests that fail |
|---|---|
| Tips | 8: every branch that ends between two checkpoints |
| Gossip | 6, all on a side without witnesses. Substitutes cover the other partitions of up to 100 relays |
| Substitutes | Only the 2 that count gossip. Gossip covers them in tests, but not for the 1,700 channels that have three absent homes at the target |
| The further witness | 3, two of them with five colluding homes |
| Offering the start of a run at once | 2 |
| The higher cost of an old header | 1, on the rate of replays. The known issue's test then passes |
| The contact's answer waits for the witness | 3 |
| A home confirms only with the chain | 2 |
| Queries; their timeout; replacing a contact; offer IDs; skipping forgers; busy is not silent; replaced homes; pacing | Each its own test |
| The floor of 400; the chain must be verified | None. Their tests pass without them, so they rest on reasoning |

No old rule could go, and the module grew by about 700 lines.

## What remains

- A relay's links and offers still grow with √n, up to one offer for each entry. Fewer links need more hops, and each hop is malicious one time in five.
- A `Show` is a whole header. At the target two thirds of them are new to the relay, and the viewer may leave before it could be asked.
- A malicious or absent home makes contacts take over all of its lane, as before.
- **Replays from thousands of connections still delay an old rival.** The origin cannot know whether a witness must read its disk, so it sends 200 old
  headers a second. Without that limit the flood moves to the witness, which after a restart reads 200 segments a second, and cannot tell the
  origin's viewers apart (by reasoning). Charging less only for headers past the retention would pass the known issue's test and leave the attack.
  A fix needs a witness that can confirm any stored header without a read.
