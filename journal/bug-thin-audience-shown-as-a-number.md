# A thin sample of an audience was shown as a number

**Found by** the measurement of [audience estimates](audience-estimates.md): among 6,000 relays, a lying fifth moved 20 viewers to between 3 and 1,080.

**Cause.** 64 ranks of 6,000 see about one subscription of 20 viewers, which cannot contradict a false count. No estimator can do better from those ranks.

**Options.**

| Option | Result |
|---|---|
| Ask every relay | 6,000 handshakes for each estimate |
| Show nothing below the relay count | Nearly every channel of the target would have no figure |
| A bound below 1.5 viewers a relay | Right in all draws of the measurement, but 2 of 50 draws moved 5,000 viewers over 10,000, where no bound was shown |
| **A bound below 2.5 viewers a relay** | Right in all draws of the test |

**Fix.** `bound_audience` gives twice the estimate plus a fifth of the relay count, and every page and command shows that as "up to". JSON keeps `viewer_count`, which also orders lists.

**Cost.** Among 6,000 relays, a channel with one viewer shows "up to 1,202". Among five it shows "up to 3". Liars can still move a small channel within a list.

**Test.** `an_audience_that_colluders_can_move_by_over_a_factor_of_two_is_shown_as_a_true_bound`. The expected failure for the estimate itself stays.
