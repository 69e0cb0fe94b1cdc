# Traffic quotas and relays without storage

**Problem.** A volunteer's host has a monthly allowance, and `limits.bandwidth_mbit` was the only limit. Every relay also had to store.

## Spreading a quota

Figures are calculated for 2,000 GB, and the unit tests simulate the chosen rule over 70 days.

| Option | Verdict |
|---|---|
| Run at full speed, and stop when the month's quota is spent | All such relays leave together, late in each month, with the video that they acknowledged |
| A constant cap | 5 Mbit/s, which is two viewers. The night's share is lost, and a join's burst never fits |
| The remainder over the remaining days of the calendar month | Needs the provider's billing day. With a wrong one, savings at one month's end and the next month's share can fall into one bill |
| **A token bucket of two days, spent over two hours** | Chosen. No calendar: 31 days of refill and one bucket are the quota. It gives 122 Mbit/s after a quiet day, and constant demand uses over 92% |

The capacity falls gradually as credit is spent, so the existing shedding moves viewers a few at a time. Two hours is the retention: a reserve of twice the stored
bytes then lets the relay send them twice before they expire.

The advertisement has the mean rate, not the present one. Each change floods the network and moves ranks, so only exhaustion changes it, with a factor of two between
its start and its end. Peers underestimate such a relay when it has credit, and it attracts about the load that it can sustain.

The file is written ahead of the spending, so a crash loop gains nothing. It is beside the key because a relay without storage is likely to lose its data directory.

## No storage

Such a relay follows all others in the storage order, instead of leaving it. Orders keep their lengths, so quorums and small networks need no new rule, and a refusal by a late
rank is a case that publishers already handle. An exhausted relay advertises the same, and repair then copies its video as after any change of ranks.

A relay can now sign entries with different weights. None exceeds the certified one, so this gives a colluder no rank. It could have filled several ranks of a lookup with one relay,
so a lookup now keeps one entry for each.

## Open

- Honest relays that store less raise the colluders' share of the holders. Nothing measures that share.
- The number of copies and the use of shards follow the count of all relays, not of those with storage.
- No scenario of the lab has such relays.
