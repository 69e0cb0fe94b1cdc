# Link renewal

**Problem.** Colluders stay while honest relays come and go, and a viewer replaced only lost links. On real processes 12 of 12 viewers had only colluders after one turnover.

**Design.** A viewer keeps the five relays that rank first for the key of its introduction. A relay can omit entries but cannot forge a rank, so one honest answer
yields an unbiased five, and a round dials nothing unless the roster has changed. A loss causes a round, after a reserve has taken the link's place.
Five colluders never cause one, so after 30 to 60 minutes without a loss the viewer also asks a relay that is no link.

Two other designs were only calculated. A fresh key each round costs five dials, and each draw risks 0.03% of being trapped for good. Replacing the oldest link on a timer of minutes costs more
dials than joins do.

## What failed

| Attempt | Result |
|---|---|
| A round only while five control links of the sample work | 5 of 20 viewers lost every honest link in virtual time, and 4 of 12 on processes. Relays of the sample that a referral had led to did not count, and nothing followed once the reserves were gone |
| Counting those referred links, and needing a majority if no reserve is left | In 2 of 10 runs on processes, with a fifth of the honest relays killed every few seconds, one of 12 viewers had only colluders. The cause was not traced. Colluders choose the referrals, so both rules were removed, after the measurements below |
| Leaving the surplus to the usual rule | A viewer of an offline channel is starved, and never drops one |
| Keeping the introduction | A late answer to it brought back the sample of the join |
| A round 0.5 to 2 s after any loss | The work ratio of `resilience/restart` rose from 1.11 to 1.55. With 30 to 60 s after an outage it is 1.11 |

A round with fewer than five may hear only colluders, so the missing relays are dialled for five more minutes.

## Measurements

`scenarios/known-issues/link-drift.toml` is simulated, with one seed. It has 4,000 viewers and 100 relays, of which 20 lure. The others are replaced twice over in ten minutes,
a hundred times the target's rate.

| Build | Viewers without an honest relay for 10 s | Viewers' dials |
|---|---|---|
| Before | 3.1% | 538,000 |
| Renewal, with the introduction kept | 1.2% | 599,000 |
| **Renewal, which also forgets sources that have left** | **0.55%** | **265,000** |
| The same, patched so that its timer is a hundred times as fast too | 0.125%, five viewers | 330,000 |

The goal of 0.05% is not shown. The run is too short for the unpatched timer, and a dead link takes as many seconds to notice as at the real rate. Hours at that rate, and browsers, were not simulated.
Calculated for the target's rate, the share is about 0.04%: the 0.03% of a fresh sample, and those who wait for the timer.

Where relays crash and return, renewal costs dials: 21,700 became 24,100 in `churn`, and 60,600 became 67,500 in `control-links`, both before the delay after an outage. At the target's rate
it costs a viewer about two dials an hour (calculated), and nothing in a session without a loss that is shorter than 30 minutes.
