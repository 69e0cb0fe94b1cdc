# The wrong answers that the model test accepts

Most of its limits follow from the design. These three were examined again. Figures are simulated.

## Ranks that change in a partition

Relays that join one side can give it a majority of the first 20 ranks as it sees them, so both sides have a quorum. It showed in 18 of 5,500 seeds.

| Attempt | Result |
|---|---|
| A relay is no registrar for its first 15 minutes, if it joined over 5 s after the median relay | Four of six such seeds kept their wrong answer. Seed 315, one of 30 others, then had no quorum after recovery, since too few of the older relays answered. Removed |

A relay that has just joined cannot tell a partition from departed relays, and must count as soon as it replaces those. A safe change of the registrars needs a quorum of the old ones,
which [never ends if most have left](bug-stale-registrars.md). The limit stays, capped at 1% of the seeds with faults.

## No honest contact

A client whose reachable contacts all collude gets the same messages as a client of a healthy network that consists of those relays. A lower bound on the roster from its link
would let departed relays [deny every quorum](broadcast-records.md). No fix is possible. It showed in 7 of 5,500 seeds.

## A publisher in a minority

The majority has the same records and heads as after that publisher's crash. It showed in none of 5,500 seeds.

## Two mistakes of the checker

| Seed | Report | Why the product was right |
|---|---|---|
| 61,000,444 | `gust status` exits 4 | A thief's revocation had reached the relays although its command could not confirm that, and the streamer's own show was open |
| 62,001,385 | A rewind plays a rejected branch | That broadcast began before the vouched one that it overlaps, and so keeps its tail. The checker compared it with an earlier broadcast of the same run |

It also counted three receipts of 24 relays as spread in a partition, and then demanded that the segment outlast two lost disks, although its publisher had exited 4 and kept the file (61,002,513).

## A status that stays unconfirmed

In seed 804,638 every relay crashed within 0.2 s of a show's end marker, so its closing record was never registered, and the publisher exited 4. A revocation then withdrew the marker's key.
`gust status` exits 4 until a next run registers the record. Only the stored last segment shows the end, and a status reads no video. That is still an expected failure.
