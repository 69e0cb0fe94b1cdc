# One use of a fast clock put later keys beyond the default revocation

- **Found by:** A model tester, part `operator`.
- **Symptom:** A machine delegated once with its clock 2 h ahead. A later key, delegated online with a correct clock, still
  played after `gust key revoke` on another machine had exited 0.
- **Cause:** Every serial was forced above the highest that the machine had stored.
- **Fix:** Once the relays have confirmed the time and the floor, a stored serial or floor above the default revocation's floor is
  ignored for the new key. That machine's own revocations still cover it.
- **Two more, from a model tester of this fix:** The lower serial replaced the stored one, so the file now only rises. And a floor
  from the files could equal the one in force, or exceed it by one, and so miss the keys issued under it. A floor that is
  ahead of the clock is now followed by a second, 1,000 higher.
- **Offline:** A clock that was ahead then and one that is behind now leave the same files, and in the second case a
  lower serial would break the order of the keys. The command first kept the order and warned, which a model reviewer called no fix.
  It now exits 1 and names three remedies. A serial just above a floor that the relays have acknowledged is still issued, since
  every default revocation covers it. Acknowledged floors have their own file, because a failed revocation also records its floor.
- **Cost:** Naming the later key with `--session-key` does not revoke the one from the fast clock. An offline machine whose
  clock is far behind its earlier keys delegates nothing until the clock is corrected.
- **Tests:** `membership::a_serial_from_a_fast_clock_does_not_raise_later_online_keys` and
  `membership::an_offline_delegation_writes_no_key_beyond_the_default_revocation`.
