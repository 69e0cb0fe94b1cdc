# A standby with a quorum waited for the primary's homes

Found by a model tester, with real processes. The primary and three of its five homes were cut off from the other four of seven relays.
The primary lost its lease, and the standby did not take over in 150 s, so neither published.

**Cause.** A standby believed a still head only from most of the primary's homes. That rule is older than the lease.

**Fix.** It also believes it once a quorum has reported another encoder's lease and then its expiry. A free quorum alone is not enough,
since a primary that never learnt of its standby holds no lease and goes on streaming.

**Tests.** `a_standby_with_a_quorum_takes_over_while_most_homes_...` failed before the fix, and `a_standby_does_not_take_a_free_quorum_...` covers that primary.
The takeover comes 19 s after a partition that resets connections, and 59 s after one that drops packets (simulated).

**Limit.** The standby asks from 2 s after the last part, and the lease ends 2 to 3 s later. If it reaches no quorum in that time, it still waits for the homes.
