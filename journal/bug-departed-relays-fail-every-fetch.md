# Three relays that had left made every later show unfetchable

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** 3 of 15 relays stopped 35 s before a show. Its default fetch exited 1, and would have until their
  certificates expired.
- **Cause:** the rule that three silent domains may hide a show counted every roster entry, and the roster did not say
  who had left.
- **Rejected:** tolerating silent ranks beyond the homes, or a fraction of them. A publisher in a partition saves
  exactly there. Probes by the homes start only with the channel, so they cannot tell a departure from that partition.
- **Attempt, undone:** in 5ec7411 an advertisement carried a lease, which a running relay renewed every 30 minutes and a
  stopping one ended. A search ignored a silent relay after its lease, and the tester's script passed. Another model tester
  then restarted a relay behind a partition of 30 s. The near side never saw the renewal, and a fetch called 19 saved
  segments never published, with exit 0. Any partition that outlasts a lease does the same. A rolling restart also brought
  the old failure back for an hour. A wrong answer is worse than an exit 1, so the lease is removed.
- **Since:** [leases](roster-leases.md) decide the ranks, but not what a fetch searches.
- **Open:** `known_issue_three_departed_relays_fail_the_fetch_of_a_later_show`. The errors of `gust fetch`, `gust status` and
  a rewind list the silent relays and name `gust network deny`. An exact range of vouched video is not affected.

## Why no fix keeps both the promise and the answer

Let S be three searched relays in three domains. In one run they have left. In another, a partition separates them and a publisher
from everyone else at the same instant, and the publisher starts a show. Three domains acknowledge it, so it is saved.
Nothing crosses the partition, so a client and every relay that it reaches receive the same messages in both runs, whatever was signed
before. A default fetch that exits 0 in the first run therefore does so in the second, where it is wrong.

So a client may ignore a set of relays only if that set cannot save. Every remaining choice takes saves away:

| Rule | A default fetch fails with 1%, 2% or 5% of the relays down (calculated) | What can no longer save |
|---|---|---|
| Any 64 ranks save | 2.7%, 14%, 63% | Nothing |
| [The first 20 ranks](bug-saves-beyond-searched-ranks.md), chosen | 0.1%, 0.7%, 7.5% | A small side of a partition in a large network |
| The first 10 | 0.01%, 0.09%, 1.2% | Also 5% of the channels on each side of an even split |
| A majority of the 20 must know of the show | Almost never | Any minority, and any network with half its relays down |

The second rule is implemented, and it already failed two tests and one of 54 fault scenarios, which demanded those saves.
The last two would stop saves in outages that the network survives today. A denial removes a relay from the
set that can save, for every side that learns of it, which is why it is the remedy.
