# Relays that lost their disks waited 10 minutes for the survivor

- **Found by:** the model test.
- **Symptom:** they stayed `state_lost`, and reads exited 4, if the surviving relay had missed their last leases.
- **Cause:** any later lease of the survivor ends the wait, but it renewed only on its schedule.
- **Fix:** a relay that still has the lease from its disk renews it when a neighbour has a newer advertisement, as one that lost its state has.
- **Rejected:** writing renewals at once, which takes ten syncs a second at 6,000 relays and does not help a survivor that was off. Renewing at every start adds work to a joint restart.
- **Test:** `relays_that_lost_their_disks_recover_from_a_survivor_that_missed_their_leases`.
- **Open:** a survivor that missed the leases in a partition, and did not restart, still renews only on its schedule.
