# Checks that had been loosened

Each scenario that leaves properties unjudged was simulated once with all of them (seed 1).

| Scenario | With every property | Decision |
|---|---|---|
| `control-links` | Passes | All are judged again |
| `split-view` | Did not finish in 70 s on three cores | Unchanged |
| `resilience/starve` | 217 P4, 399 P5b and 19 P8 violations | Unchanged |
| `resilience/channels-over-cpu`, `channels-over-bandwidth` | 2,746 and 3,787 P4 violations | Unchanged |
| `resilience/viewers-over-cpu`, `viewers-over-bandwidth` | About 1,840 and 795 of P5b and of P8 | Unchanged |

The resilience scenarios ask for more than the relays can carry, so saves and joins must wait. They state their own bounds
for established viewers, recovery and the unsaved share. Their violations were counted, not read.

- `outage-small` exempts two seconds from P5b on real processes. Without the exemption it passed 12 of 12 simulated seeds, and
  `small_outage_needs_no_exemption_from_liveness` now requires that.
- P4's excuse for a thief's undisputed branch [is deleted](bug-lab-weaker-than-product.md).
- The bound on work, which the pause test excuses, has the expected failure `known_issue_overload_exceeds_the_bound_on_work`.
- Not restored: the excuses that [the properties](../docs/properties.md#what-is-excused) list, the faults that the old regression
  seeds once replayed, and the 150,000 raiders of `machines-1000`, which need more than one machine.
