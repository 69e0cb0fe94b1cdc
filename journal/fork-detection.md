# Making forks meet in a large network

## Problem

Colluders can serve a rival branch to one viewer of a small channel. That viewer's honest relays do not carry the channel, so its header must reach a home. At the target scale a relay has 1,250 control subscribers on about 800 channels (calculated), whose homes are half of all relays. Dialling them was limited to two headers a second, so one header got through about once in two minutes.

`scenarios/split-view.toml` reproduces it with 300 relays and 75,000 viewers. Its first version passed before the fix: every forked channel had some viewer with an honest standby. The victims must first be eclipsed, and the thief must continue the same broadcast, or the missing freshness proof sends the viewer to an honest relay.

## Options

Costs are per relay at the target scale, and calculated. Only the last option was built.

| Option | Cost | Misses a victim that has one honest relay |
|---|---|---|
| Rely on the freshness proof's head | None | Always: the thief signs those too |
| A carrier from each referrer | Three more header streams per viewer | 20% |
| Flood a signed checkpoint of every channel | 2.4 MB/s, 6,000 signatures a second | Never |
| Five paths over the control overlay | Each relay computes the whole overlay graph | About 4% |
| Whole headers over a two-hop grid, ten paths | 1.3 MB/s, a tenth of a small relay | 0.07% |
| **Digests over two hops, five paths** | 35 KB/s, about 80 more dialled links | 0.6% |

Over all viewers, five paths miss 0.071%. No design that ends at the homes can miss fewer than 0.064%, the share with five malicious relays or five malicious homes. Ten paths were therefore not worth twice the links at that scale.

Networks of up to 256 relays first sent every claim directly. On `control-spread`, the machine then held 73,000 sockets (the first release: 69,500), and two of three runs beside other work were void; their cause was not isolated. Groups now start above 64 relays, with ten paths up to about 1,000. That left 57,000 sockets, and three of three runs passed, with the revocation in 496 to 500 ms and the proof in 293 to 295 ms (real processes, shared machine). The table below predates that change.

Fixed checkpoints make the rest cheap. All viewers of a channel show the same header, so a relay drops duplicates by comparing bytes, and a home answers with one look-up. A claim is unsigned, but a false one only comes back to its sender. Digests have 16 bytes because a streamer who signs both branches could find a collision in 8.

## Measurements

Simulated, one run each. CPU is the simulator's cost model, which now charges a shown checkpoint one signature in 16, as the relay does.

| Scenario | Branches meet, before / after | Overhead | Relay CPU-s per GB |
|---|---|---|---|
| `split-view` | 5 of 12 forks miss the 10 s / all within 4.6 s | 1.150 / 1.149 | 27.7 / 26.0 |
| `raid` | 0 / 62 ms | 1.084 / 1.083 | 3.00 / 2.72 |
| `control-spread` | 1 / 8 ms | 1.057 / 1.053 | 13.7 / 12.8 |
| `forks` | 487 / 487 ms | 2.258 / 2.281 | 102.6 / 100.7 |
| `leak-partition` | 1 / 1 ms | 1.617 / 1.617 | 17.8 / 20.8 |

With 6,000 relays but only 3,000 viewers, the branches of `split-view` met within 5.3 s.

In a simulation of an overloaded hot channel, one lagging home sent 2,500 `Unconfirmed` and received 2,800 headers a second: each stall made every relay claim a header between checkpoints, which homes never confirmed. Homes now confirm any header once shown, answers are batched, and an intermediate passes each header on once per batch.

The calculated worst case is about 9 s: 6 s until a header is shown, two batches of 750 ms, two dials and seven one-way trips.

## What claims can cost

Reading the first version for amplification found three cases. Each has a test in virtual time, which gave these counts.

| Input | Before | After |
|---|---|---|
| One `Unconfirmed` that repeats a claim 1,000 times | 1,000 headers sent ahead of media | 1 |
| The same sent to an intermediate, by the home or by any other linked relay | 1,000 messages on an honest link | 64 from the home, 0 from others |
| 1,000 valid hour-old headers, which any relay can make its viewers show | 1,000 claimed, at about eleven verifications each | 200, then 50 a second |

The third limit is at the relay, not the viewer: a smaller budget at the viewer would let replays crowd out a rival branch that trails the true one.

## A viewer that never got the proof

In the first full-size simulation one viewer, with four malicious bootstrap relays, learned of the revocation but never of the proof. `scenarios/control-links.toml` gives that pattern 20 times among 6,000 viewers. The original session was not traced.

A viewer that lost a bootstrap link for any reason replaced it from a sample, and never dialled it again. Colluders' samples name only colluders. If the viewer did redial while starved, it later closed the newest surplus link, which was that one. The revocation still arrives, because the new key's delegation carries the floor inside the media.

Bootstrap relays are now always redialled and never give way to a substitute. The same holds for the first two dropped sources of a session, which cover a viewer whose bootstrap relays all collude. They cost 0.15 connections per viewer, of 6.4, after 50 s of `gusthaven-60`, and up to two in a long session. `control-links` passes seeds 1 to 6; the last proof arrives 3.0 to 6.4 s after a crashed relay returns (simulated).

## Which branch a fetch returns

A fetch returned the branch that the most domains had received, with a warning. The first fix still accepted a branch that three domains held if its rival had fewer. Random scenario 864 refuted it: a thief who signs three seconds ahead takes every home first, and the streamer's segment was saved on one honest relay and two liars. Holders' votes show nothing.

Only a hash chain from a later key that the proof does not implicate now decides. A link from a new broadcast does not count, because a restarted publisher links to whichever head the relays report. A revocation starts a new broadcast without a link, so a fork that was revoked before the next rotation stays undecided. The fetch then fails, and `--majority` or `--rival` saves either branch as evidence.

## Receiving is holding

In random scenario 2849 a home received a thief's rival of a part that it held, at 16.59 s. The trace shows the thief's `Publish` answered only at 18.49 s, just after the revocation: the home had deferred both messages while it caught up, and then dropped the part as revoked. Each handler compared the headers that it accepted, so every early return lost one. Reading all of them gave this list.

| Receiver | A header arrives in | It was dropped uncompared if |
|---|---|---|
| Relay | `Part`, `Header` | The message was deferred and expired, or its connection closed. The key was revoked. The relay had no feed, or its operator excludes the channel. The payload was altered |
| Relay | `Subscribed` | The same, or the sender was no longer an upstream |
| Relay | `Witness`, `Show` | It was deferred or rate-limited. At a home, 64 later ones displaced it before its archive read, of which there were two a second |
| Relay | `Store`, repair `Data` | It was refused, unrequested or unfinished. Whole segments were compared with the archive, never with the window |
| Relay | `Data` through the proxy, `Accepted` | Always |
| Relay | Any | It conflicted with the window, so it was not kept for a third branch (probably scenario 16181). A revoked or forged header had replaced or shadowed its rival in the history |
| Viewer | `Part`, `Header`, `Subscribed`, `Witness`, fetched parts | Its rival was more than seven headers old, or unplayable. The payload was altered |
| Fetcher | `Data` | The download did not finish |
| Any | Listings, pointers, inventories, receipts, endorsements, freshness statements | They carry hashes and no header, so they cannot be half of a proof |
| Any | A conflict proof | Its headers are still not compared with others. The proof marks the channel by itself |

Comparing at the point of deferral would have fixed one cell. The relay now takes the header from every message, runs the handler, and then compares the header unless the window accepted it. The data path pays two reference counts and a look-up. Comparing before the handler would have searched the history for every duplicate.

A viewer now keeps its session's headers. In the lab only viewers of contested channels do, since the others never meet a rival.

## Floods

A relay recorded a header as known before it checked the claim limits, so a refused header was never claimed. 25 connections used up the 50 old headers a second. The same loss existed in three more places, each now tested with a flood of valid headers: the intermediate relay's 64 answers, the home's queue for archive reads, and the history, which evicted the lowest positions while a thief signed high ones.

| Option | Verdict |
|---|---|
| A token bucket for each connection | Not built. The total grows with the connections, or each share is too small for a rewinding viewer |
| Round robin | Not built. 500 backlogged connections delay a rival by 10 s (calculated) |
| Shortest queue first | Not built. Connections with one header each starve a viewer that has two |
| **Both, alternating** | A rival shown during a flood of 35,000 headers from 1,000 connections is proven within 1 s (virtual time) |

An attacker who keeps exactly one old header waiting on each of n connections still delays an old rival by n/50 s at that relay (calculated). It must do so at each of the viewer's honest relays, and current headers have forty times the budget. A rival that shares its connection with a sustained flood can still be dropped there, so a viewer shows playable headers before replays.

Simulated, one run each, before and after the relay's changes:

| Scenario | Branches meet | Overhead | Relay CPU-s per GB |
|---|---|---|---|
| `split-view` | 4.6 / 4.8 s | 1.159 / 1.156 | 29.3 / 29.4 |
| `forks` | 487 / 489 ms | 2.361 / 2.355 | 110.6 / 111.8 |
| `gusthaven-60` | 0 / 0 ms | 1.081 / 1.080 | 2.17 / 2.17 |

## Why claims and reports both stay

| | Claim | Report |
|---|---|---|
| Volume at the target scale (calculated) | 160 headers a second for each relay | A few for each broadcast or break |
| Size and route | 16-byte digest, batched, over two hops | Whole header, at once, dialling the home |
| Delivery | Unacknowledged. Silence means confirmed or lost | Acknowledged, and retried for two hours |

Reports cannot carry the claims' volume: that was the original problem. Claims cannot replace reports, because the last header of a branch has no successor to cover its loss. Claims are repeated only after a partition that the overlay notices, and not after homes were merely down. An acknowledgement through an untrusted intermediate relay would need a signature from the home for each batch, and a new wire version.

## Scenarios aimed at forks

A second generator, not kept, put one to five crashes, pauses and partitions within 9 s of a fork, often ending just before it. It drew 12 to 108 relays, 1 to 30 viewers, rivals up to 70 s old, and revocations from 0 to 12 s later. These faults come from it and from unseen seeds of `gust-lab explore`. Each has a directed test.

| Found in | Property | Cause | Change |
|---|---|---|---|
| Seed 8113; probably 8639, 15276 and 23399, and six of the generator's | P6 | The owner's honest bootstrap relay was paused. The other named only colluders, who spanned three domains, acknowledged the revocation and dropped it | A submission continues until three bootstrap relays hold the record |
| Seeds 3924, 24350 | P3, P6 | A viewer with only malicious bootstrap relays used an honest holder through its fetch alone | Holders count as past sources |
| The generator | P3 | After a one-way partition began, only viewers on the cut side had the proof | A viewer passes records on to relays that lack them |
| The generator, twice | P3 | A viewer received both branches, 6 and 10 s apart, and no home compared them | The viewer's header history |
| The generator | P3 | A rival broadcast of four parts was shown only by its last header, which had no rival | Viewers show each broadcast's first header |
| The generator | P3 | A rival continued the streamer's broadcast for viewers only, and the streamer crashed before the next checkpoint. No shown header had a rival | Homes send the end of their chain back along the claim's path |

The last 3,000 scenarios had one violation. Two kinds remained then.

- The channel's honest holders were all paused for 14 s, and two other nodes held one old branch each. They met after 13.2 s. Fixing that needs substitutes for the homes, to which every relay would claim its whole history again.
- Three of an owner's five bootstrap relays colluded, and the other two were paused. Waiting for all five would cover that, but one dead bootstrap relay would then add 25 s to every `gust key revoke`.

The first version of that wait ended after 30 s with a warning and exit code 0, while the lab's owner retried for ever. The rule now lies in the state machine that both use, and the command fails wherever the lab retries.

## Forks while homes are unreachable

With no honest home reachable, branches at different nodes never met.

| Option | Verdict |
|---|---|
| Extend the witnesses along the rank order, on failure notices from contacts (`0f237bb`) | Built, and replaced. Substitutes held only checkpoints, so a fork between two checkpoints was still missed. Each further step cost a timeout, and a dead relay made its contacts notify every claimant |
| Flood such headers over the overlay | Not built. A partition at the target scale would send each relay 1,500 to 4,000 checkpoints a second (calculated) |
| Acknowledge every claim end to end | Not built. It doubles the claims, and a malicious contact can forge the answer |
| **The home's group takes its place** | Every claim already passes through that group, so whoever notices the failure can act on it. A relay receives at most about 60 checkpoints a second in any partition (calculated). No message changes |

Simulated relay CPU-s per GB, one run each:

| Step | `gusthaven-60` | `unequal` | `churn` |
|---|---|---|---|
| 0.3.0 | 2.19 | 8.3 | 22.3 |
| First version | 2.83 | 16.6 | 27.0 |
| A banned home is no outage; viewers are sent headers only from two outages on | 2.30 | 13.3 | 25.6 |
| A budget by uplink | | 11.6 | 26.0 |
| Relays claim their chain ends; several answers are passed back | | 15.1 | 74.9 |
| Answers go only to viewers and claimants | 2.28 | 12.1 | 29.6 |

The fifth row was a mistake that the property checks passed: relays that reported to each other forwarded every answer in a cycle, and the p99 of `churn` rose from 1.2 to 2.3 s. The remaining cost arises during outages, apart from the pings. In `overload` the live share fell from 99.53% to 99.30%, and from 95.7% to 95.0% on another seed; those builds also differ in unrelated changes.

`leak-partition` passed on real processes with every second relay running the relay code of 0.3.0.

## A third sweep

The generator now also stops every honest holder around the fork, and cuts 3 to 12 of about 80 relays off. Each fault has a directed test that fails without its change.

| Found in | Property | Cause | Change |
|---|---|---|---|
| 2 of about 1,300 | P3 | A relay's window accepted a lone rival head from a malicious upstream. Only checkpoints of a window were claimed | Relays claim chain ends, as viewers do |
| 1 of those | P3 | The streamer's last header reached the homes, but its part was never stored. They answered with the stored end | The answer includes later announced headers |
| 12 of 300 with a small side | P3 | In a one-way partition each late digest restarted the overlay's search, whose first round only redialled lost neighbours. Proofs took up to 28 s | Silent neighbours widen the first round, which includes the relay's own domain |
| 1 of the next 700 | P3 | A relay held only a short run of the true branch, between two claimed headers of the rival | It claims that run's end again |
| Reading | P3 | A home never answered a header that was shown before its chain's end was 4 s old, or that it had confirmed to another claimant | The answer waits |
| Reading | P3 | A small side may have no relay of any home's group. A home may lack the rival's sequence | The overlay, and sharing |
| Reading | P6 | A joiner played after 0.9 s although its only honest relay had lost a packet | It waits 2.5 s, unless the identity key proves the broadcast |
| Reading | P6 | Three colluding bootstrap relays could end a submission before a slower honest one answered | Five are awaited for 5 s |

The joiner's wait costs 1.6 s on a stream signed with an exported key, or in a rewind, whenever one of its relays is silent. Waiting without limit would break P5b.

After these changes, 1,000 further scenarios, 300 with a small side and 300 seeds of `gust-lab explore` had no violation.

## Cost on 200 real processes

`control-spread` ran on a machine that other work was loading. With these changes, five runs gave one pass; in four, delivery collapsed from the start with up to 132,000 sockets, and the run was void. Two of those four had an answer timeout that grew with the handshakes. With the relay code of 0.3.0, one of four runs collapsed. Suspending the probes during late handshakes did not help either (two more collapses). On a quieter machine it passed once without the wider overlay search, and once without pings to contacts. Passing runs peaked at 84,000 to 89,000 sockets against 29,000 to 67,000, counting the whole machine.

On an otherwise idle machine it passes with 32 cores. Confined to 16, 0.3.0 used 12 to 13 of them and passed 3 of 3 runs. The new code
needs about a fifth more, saturates them, and collapsed in 5 of 5. Once the CPU is saturated, timeouts cause redials, and
connections double within seconds. **That collapse does not end by itself, and is open.** Each relay there has under 0.1 core.

A simulated trace of eight relays showed eight times as many pings, which added 46% to all messages. Contacts are now probed
quickly only in a partition. That did not prevent the collapse on 16 cores; two of those five runs had it. Connections are also opened earlier
than in 0.3.0, which was not traced.

One failure of 0.3.0 was the checker's: it counts the owner as holding a revocation after the command has finished.
