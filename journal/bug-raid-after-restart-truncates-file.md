# A raid skipped a broadcast that began while the viewer was stopped

- **Found by:** a model tester (clients), on real processes. 0.5.0 has it too.
- **Symptom:** a file lacked the 15 s between a publisher's restart and its raid, without a gap.
- **Cause:** the old broadcast's last headers made it seem to run, so no part of the new one was awaited.
- **Fix:** the [wait for the archive](bug-raid-after-key-expiry-truncates-file.md) also applies to a fresh notice, unless a
  revocation has stopped the viewer. No broadcast then seems to run.
- **Test:** `fresh_raid_waits_for_a_broadcast_that_began_while_the_viewer_was_stopped`.
