# Paged seed lists

**Problem.** An exported list named at most 192 relays, and every viewer made its first five handshakes there. A cold start of `gusthaven-600` asked each
seed for 4,200 handshakes a second, against 3,300 that a core does, and was 92.6% live on seed 4. The viewer then left those five for a sample of its own,
so an undisturbed join took 13 dials, and one among colluders 16.

Figures are simulated unless marked. "Sparse" is `gusthaven-600` with 100 channels, 4,000 viewers and a raid of 1,500, for 24 s. Dials are counted over a
cold viewer's first 8 s, so they include the moves that relays advise.

## Options

| Design | Verdict |
|---|---|
| One list of all relays | 270 KB for each transport at 6,000 relays, before the first dial |
| Random pages, then the lookup and the move | Spreads the handshakes, but keeps the five dials of the move |
| Keep the introducers if the list says that it covers the roster | Nobody can check that claim |
| Pages as arcs of a ring, and the lookup as the successors of a point | Checkable, but a relay's load follows the five gaps before it: a deviation of 45% (calculated) |
| **Pages by salt, with each relay's salt and weight** | Chosen. The client ranks its page by its own key, dials the first five, and asks them for the same order |

With a current list the answers name the relays that the viewer already has, and it dials no more. A list that omits or misranks relays is refuted by one honest
answer, as before. An outdated one costs a dial for each change among the first ranks.

- The client draws the page, and never reads its index from the page. A seed could otherwise send it to the page with most colluders.
- With several lists, the one with the fewest pages sets the order. One with 256 pages could otherwise narrow the sample to a few relays.
- The list itself keeps 32 addresses, since earlier instructions said to serve that one file with a CORS header.
- No signature proves that a lease is current, so the export takes the relays that half of 16 answers name.

**Weights stop at 100 Mbit/s.** Ranks use weights up to 1,000. An introduction costs about 4 KB and 0.6 ms, so above 100 Mbit/s the CPU decides, of which a certificate
says nothing. With the higher cap, a large relay of `gusthaven` would take 1.39 times the mean handshakes. Colluders that were a fifth of the relays, and all large, would
be 28% of the draws, and five times as many viewers would hear only them (calculated; the higher cap was not run). A relay below the cap scales its estimate of an audience.

## What it gains by itself

| Scenario, seed | Seed | Live, % | Dials, mean / p99 | Join p50 / p99, ms |
|---|---|---|---|---|
| Sparse, 11 | DNS, 18 relays | 100 | 15.5 / 23 | 643 / 1,737 |
| | Exported | 100 | 10.0 / 17 | 639 / 1,696 |
| `cold-start`, 11 | DNS, 5 relays | 78.7 | 14.0 / 21 | 10,224 / 20,447 |
| | Exported | 100 | 7.8 / 16 | 918 / 1,704 |
| `gusthaven-600`, first 30 s, 4 | DNS, 18 relays (at 5733399f) | 92.6 | About 30 | p99 3,129 |
| | Exported | 99.999 | 9.3 / 16 | 643 / 1,802 |

**The traffic that a cold start left behind** came from viewers that only colluders had answered, or whose carriers were busy seeds: they insisted, and each started a feed.
With the exported list, relays receive 140,000 parts a second at 8 s, 127,000 at 12 s and 121,000 at 18 s. The arrivals end at 10 s, and the homes alone need 75,000.
No rule was added for it.

## Viewers that hear only colluders

Before, that happened if the five introducers colluded or the five of the sample did: 2 × 0.2⁵ = 0.064% (calculated), and far more while honest seeds were too busy to answer.
Now they are the same five, which gives 0.032%. Carriers that the viewer also holds lower it. In `gusthaven-600` above, 11 of 158,989 viewers (0.007%) had records only from
relays that collude at some time when they first played, and 1 had only such links after 8 s.

## Open

- A colluder can answer the lookup with lapsed relays, whose entries stay valid for a year, and displace live ones from the sample. A page's relay therefore stays if most answers name it.
  A viewer without a page still dials up to eight dead addresses, and stays on its introducers. The lookup would have to keep every answer, and refill as dials fail.
- Honest relays leave and colluders stay, so over hours a viewer's links drift toward colluders. After three turnovers 7% would have only those (calculated). Replacing the oldest link every few minutes would bound it.
