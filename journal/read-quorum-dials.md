# How many relays a read asks

## The problem

The first read of broadcast records dialled 16 introducers, asked each for 20 roster entries, and then dialled all 20 registrars. Each request
had 3 s. That suited `gust shows` on a good link. Every fetch, status and player was about to use it, and it could serve none of them:
it dialled only TLS addresses, and the entries alone were about 100 KB (16 times 6 KB, computed), which takes 27 s at 30 kbit/s.

## What we built

| Change | Gain by itself |
|---|---|
| Ask one introducer for the entries, and another only if that stalls or leaves a registrar unknown | About 90 KB, computed. It costs one round trip |
| Stop at a lead of six lists, with eight dials | Half of the introducers' dials |
| Dial 13 registrars for a quorum of 10 | Up to seven dials |
| A request names the records that the client has, and only introducers list the registrars | 640 bytes and every record for each registrar |
| Hedge and expire by the progress of all connections | A slow link causes neither dials nor timeouts |

Simulated: 60 relays with three records, 16 of them in the network file, one-way delays of 5 to 40 ms, 20 reads for each row. The downlink
is a queue that charges 900 bytes for a handshake and 90 for a frame (`rounds::a_read_is_small` in gust-testnet's `broadcasts` tests).

| Paused relays | Downlink | Dials | Bytes | Median | Slowest |
|---|---|---|---|---|---|
| 0 | 100 Mbit/s | 19 | 46 KB | 0.30 s | 0.45 s |
| 12 | 100 Mbit/s | 19 | 38 KB | 0.50 s | 1.0 s |
| 0 | 30 kbit/s | 18 | 45 KB | 11.7 s | 12.7 s |
| 12 | 30 kbit/s | 20 | 37 KB | 11.4 s | 14.2 s |

## Options that we rejected

- **Five introducers and their majority.** Three of five collude in 5.8% of the reads. A lead of five with seven dials gives 0.5%. A lead of six with eight
  gives 0.12%, which matches the 0.15% of a majority of 16.
- **A lead among the answers alone.** Colluders answer first, and after a few hedges six of them are among the dialled. So unanswered introducers still count as against.
- **Partial frames as progress.** A relay can send bytes without end, and would suppress every hedge. They postpone only the timeout.
- **No wait after the quorum.** A read quorum and a registration may share only a liar, and the flood takes a second. The read waits for the requests that are not overdue, which
  costs a median latency for a silent relay where it cost half a second.

## A short list from a relay that knows nothing

Seed 301103 of the model confirmed an empty list of shows. A partition left a client with one colluder and one honest relay, both wiped. The honest one answered "unknown",
but listed the two of them, and the colluder's confirmation was a read quorum of that list. Such a list now counts as against. Ignoring it would leave the colluder's list as the
majority. A full list still counts, so that restarted bootstrap relays do not cost a large network its quorum.

## What remains

- Eight introducers each send all records, since they are asked at once. A channel at the limit of 120 cannot be read at 30 kbit/s within the 30 s of a round.
- A WebSocket proves no key, and any relay can replay another's roster entry. A browser counts a registrar only at the URL in its entry, so
  it has no quorum on a network where under half of the relays have a browser URL.
