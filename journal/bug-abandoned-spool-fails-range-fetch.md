# Segments that a restart abandoned were "unreachable"

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** a publisher with a full state directory was killed in an outage. Its restart abandoned the empty spool files, and a fetch with `--from` across them
  exited 1 after 15 s, with every relay up.
- **Cause:** a resumption was signed only for a readable segment after the lost ones, and there was none.
- **Fix:** if the last spool file is unreadable, the new run signs a resumption at its first segment. The fetch then names the range as not stored.
- **Cost:** one statement.
- **Test:** `next_run_signs_a_resumption_if_the_last_spool_files_are_unreadable`.
- **A second trigger,** which a model tester (fetch fixes) repeated: `gust key revoke` or `gust key vouch` vouches for the spool of a killed primary. An explicit range
  across more than four such segments still exits 1, as `docs/storage.md` says: they are known to exist, and can still be uploaded. The error now names that remedy:
  `failure_for_vouched_segments_that_no_relay_has_names_the_remedy`. Vouching only for what relays list was rejected without a trial, since a silent holder's segments would get no vouch.
- **Open:** that exit code, although the same range could be fetched before the vouch: `known_issue_vouch_for_unsent_segments_fails_a_range_across_a_takeover`.
