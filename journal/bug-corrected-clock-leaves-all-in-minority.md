# After a brief clock error on all relays, each stayed in a minority

- **Found by:** a model tester, on real processes.
- **Symptom:** all clocks were a day ahead for 8 s. No read was confirmed for a day, restarts included.
- **Cause:** a lease's time is its version, and a relay pulls only higher versions. Each held the others' leases from the future.
- **Fix:** after a start or a step back, such a lease has no version, and ages from then. Only a recent lease replaces it, or a replay could make a relay with a slow clock drop every member.
- **The same mistake elsewhere:** a relay that died during the error kept its ranks until the wrong time. A minority whose clock stepped back heard the other side's old leases again,
  and had a quorum. It now hears no lease that it held at the step, or at a start with its own lease in the future.
- **Tests:** `relays_have_a_quorum_after_a_clock_error_on_all_of_them` and five more in `quorum_recovery.rs`, and the model's odd `leases` seeds.
- **Cost:** a relay whose clock alone steps back by over 5 minutes counts toward no quorum for about 5 minutes.
- **Open:** of 1,000 unseen seeds with departures, rejoins and clock steps, one ends without a quorum (5808813). A step back on all relays also sets the horizon back, so lapsed relays are members for one more lease.
  A partition in that time made both sides minorities, and nearly all relays then rejoined as provisional. Restoring the horizon is unsafe, since the earlier clock may have been the wrong one.
  The test is `known_issue_relays_have_no_quorum_after_slow_clocks_a_partition_and_rejoins`.
