# A restart ended a wiped relay's wait for the broadcast records

- **Found by:** a model tester, by reading, and another on real processes.
- **Symptom:** six of seven relays lost their disks, regained their leases and restarted. They caught up with each other, and counted toward a quorum without the record.
- **Cause:** the own lease on the disk tells a start that the disk is intact, and it was written as soon as the roster had arrived.
- **Fix:** the lease and the marker are written only once the relay has the records too.
- **Test:** `restart_during_a_recovery_does_not_end_the_wait_for_the_records`.
