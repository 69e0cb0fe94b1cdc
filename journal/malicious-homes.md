# Channels with four or five malicious homes

## Problem

Of 30,000 channels, about 200 draw four or five homes from the colluding fifth. To concentrate them, `gusthaven.toml` was cut to 300 relays, 300 equally popular channels, 2,400 viewers and 45 s, with no raid. 68 relays attack throughout, 34 forward 250 ms late, and 34 stop together at 23 s. All figures are simulated.

The traces showed four faults:

- The push tried one home after another, for 1.1 to 1.5 s each, and sent each the whole backlog.
- A redial erased a home's faults, so withholding homes were chosen again.
- Honest substitutes were dropped for not acknowledging parts that nobody had passed on.
- A push home that forwards 250 ms late was never replaced.

## Changes

Evidence now belongs to the relay and not the link. After one failed failover, each other home gets a different part, and the part that spreads names the honest home. Suspected homes get substitutes until four are unsuspected.

| Seeds 1, 2, 3; cumulative | Signed to an honest relay, max | Longest outage | Latency p99, ms | Overhead |
|---|---|---|---|---|
| 777813a (seeds 1, 2) | never, never | 12.4, 9.8 s | 1,548, 1,819 | 1.11 |
| Parallel trials, lasting evidence, late homes replaced | never, 4.5, 2.6 s | 4.4, 3.8, 4.0 s | 1,556, 1,581, 1,466 | 1.16 to 1.17 |
| No backlog until a home is seen to forward | 2.9, 3.5, 2.4 s | 3.6, 3.2, 5.4 s | 1,540, 1,597, 1,393 | 1.16 to 1.17 |
| Option A: read a segment back from each home | 2.9, 4.4, 2.2 s | 4.0, 4.6, 4.0 s | 1,425, 1,458, 1,516 | 1.19 to 1.20 |
| Option B: suspect a receipt that precedes its payload | 2.7, 2.5, 2.2 s | 4.0, 3.6, 7.2 s | 1,401, 1,458, 1,270 | 1.18 to 1.19 |
| 2b839ed: B, with a newer viewer, relay and fetcher | 2.3, 2.3, 2.7 s | 4.0, 0, 3.8 s | 1,204, 1,163, 1,106 | 1.16 to 1.17 |
| 20c0242 | 2.6, 2.8, 2.6 s | 1.0, 1.2, 0 s | 1,139, 1,106, 1,065 | 1.12 |

The overhead is that of extra homes at eight viewers a channel and 45% malicious relays. Replacing late homes took the p99 from signing to an honest relay, on channels with one malicious home, from 486 to 272 ms (seed 1).

## Finding false receipts

Option A (commit 2484493) downloads five segments per broadcast. Its first version tested the empty segments before the attack began, and found nothing. Retesting often enough to catch a relay that turns would cost a large share of the stream. B costs no traffic, runs on every segment and did as well, so A was removed.

B catches only a relay that signs early to beat the honest ones. One that waits for the payload evades it, as one that recognises the publisher evades A. The third row is the result without either.

## Lost segments

The audit lost 12 and 11 of 1,500 segments whose ackers were all malicious. In the case that was traced, two ackers held the segment and served it 250 ms late, and the fetcher banned them because `Sent` overtook the data. With that fixed and the substitutes added, none was lost in this way on any of the three seeds. A client whose five bootstrap relays are all malicious still finds nothing.

## Wrong guesses

- **Suspecting every home when probes fail.** The probed relays may be the malicious ones. One healthy channel then moved its push seven times. Failed probes now only add homes.
- **A probe that stays for 30 to 60 s.** It was meant to save handshakes. With 600 relays and 3,000 channels, connections per relay fell by 4% and CPU time did not. A colluder could hide a fault for that long, so a probe stays open but moves every 5 to 10 s.

## Open

A cold join on a channel with five withholding homes spends most of its time trying them: 4.9 s at 2b839ed, while no join took over 2.6 s at 20c0242. The lab's colluders withhold from each other too. Five that do not are found only by the probe, and not at all if they pass headers on.
