# An unsaved last segment made every explicit range across it fail

- **Found by:** a model tester's recorder, on real processes: 3 of 60 fetches without a current fault exited 1 after 15 s.
- **Cause:** all relays were killed, and the publisher lost its spool before they returned. Something signed named a segment that
  no relay had stored. Only a range with `last` could omit it.
- **Fix:** an explicit range also names it as `not stored`, given a quorum of denials, if it is at most four sequences
  at the end of a broadcast, and the next broadcast has had 8 s to upload them. A longer loss still exits 1, as in 0.5.0.
- **Cost:** if every copy of such a short tail is lost after its save, the fetch names it and exits 0.
- **No fix:** segments of the lost spool that nothing stored mentions are reported as never published.
- **Test:** `explicit_range_names_a_short_tail_that_a_crash_left_unsaved`.
