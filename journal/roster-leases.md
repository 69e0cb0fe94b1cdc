# Roster leases

**Problem.** A certified relay kept its ranks for a year, whether or not it existed, and one behind a firewall reported no problem.
[An earlier lease](bug-departed-relays-fail-every-fetch.md) let three relays beyond a partition hide a show. `docs/membership.md` has the rules.

## Who signs a renewal

| Option | Cost for each relay at 6,000 (calculated) | Against colluders |
|---|---|---|
| The lease is a field of the advertisement, and is flooded | 10/s × 15 links × 310 B = 370 kbit/s, and the digests never agree | As the third |
| Three witnesses sign that they dialled it | 400 B and four signatures a renewal: 23 kbit/s more if pulled once, 480 kbit/s if flooded | No gain: colluders witness for each other. Hash-chosen witnesses would make validity depend on each relay's roster |
| **The relay signs alone, after it has accepted the dial-backs** | 110 B and one signature: about 35 kbit/s and 0.05% of a core | The dead cannot sign, and nobody can fake an arrival |

A malicious relay can renew without a dial-back. It could also accept one and then serve nothing, so witnesses would not help.

Two arrivals suffice, whatever the others report. Requiring more successes than failures would stop colluders from confirming a wrong address
of a relay that they can reach elsewhere, but reports can be forged, and colluders choose whom they dial. With the chosen rule, all neighbours but one
must collude to push a relay out: 8.4 in 100,000 by the eight that it dials, and 1.7 in 10 million with the 6.4 honest ones that dial it (calculated).

## How leases age

- **An age for each entry, counted from its arrival.** Rejected: a new relay would have to believe its neighbours about ages, and the ages would have to be written all the time.
- **A pure function of the leases,** such as the median signing time less the lifetime. Rejected: one renewal that leaks across a partition makes a
  side of four in nine drop the other four at once, and a denial can bring back relays that had lapsed.
- **Chosen: signed wall-clock times, and one horizon.** Running time enters only through when the horizon may advance: after a whole lease in a majority. Each
  lease carries its signer's horizon, which persists it, and gives a new relay the median. The price is that a relay whose clock is over
  5 minutes off can lapse. It already rejects valid parts at 60 s.

A minority still ranks newcomers, since it needs them for repair, but does not count them. Otherwise four new relays turn three of seven into a majority.

**A wrong guess.** The rule for a channel that has lost most of its first ranks first counted only lapsed relays. They lapse one after another over
a third of a lease, and after the first had, the larger side had 10 of 20 ranks while the smaller had 11. It now also counts those that have missed a renewal.

**Another.** Some renewals were first pushed whole, like advertisements. In a one-way partition of 6 and 8 relays, the six received a few of the eight's
renewals, stayed a majority, and dropped the others one by one. They could pull no broadcast record, and confirmed a list without the newest show
(the model test, seed 282). Renewals are now only pulled.

## What each rule is worth

Each rule was removed in turn, and `crates/gust-testnet/tests/leases.rs` was run (simulated).

| Without | What failed |
|---|---|
| Lapsed relays in the order that a fetch searches | A fetch exits 0 without the show that three lapsed relays hold |
| The minority rule | Six tests, among them the partitions of 3 to 9 relays |
| A whole lease in a majority before the horizon advances | The leaked renewal, the network that was off for a day, and a stored roster without leases |
| The provisional standing | Newcomers make a minority a majority |
| The rule for lost ranks | 11 of 30 relays register what the other 19 do not read |
| Counting only arrivals | Liars keep a relay behind a firewall in |

## The order that clients see

While fetches inferred absence from silence, relays answered them with an order that still had the lapsed relays, and three silent domains among those failed a default fetch: 85% of them in the
model's `volunteers` family (one seed, simulated). Since fetches read broadcast records, the order has only leased relays.

That exposed two faults in the client's merged order, which assumed that a valid advertisement is a member. A publisher never forgot a lapsed relay. And an advertisement stays valid for
a year, so after a month of churn one liar could list 64 dead relays that outrank every live one.

| Option | Result |
|---|---|
| Answers carry leases, and the client checks their age | Not built. It doubles the client's signature checks, and a minority or a network that was off ranks relays whose leases are old |
| Keep what most answers list | Rejected: colluders that answer first could then hide the true homes, where one honest answer was enough |
| **Relays that most answers omit take at most 20 ranks ahead of the others** | Chosen. One honest answer still gives the first 20 ranks, and a liar can delay a start by 20 failed dials but not prevent it |
