# A vouch for a standby's few seconds hid the rest of the primary's show

- **Found by:** a model tester, on real processes.
- **Symptom:** after `gust key vouch` for a revoked standby, 20 later segments of the primary "lost a fork", although they had no rival.
- **Cause:** the broadcast of lower authority lost everything from the first shared sequence on. That rule is meant for a thief's tail.
- **Fix:** a broadcast that the identity key states loses only the shared sequences, if it began first or the winner is an exported key's. Sparing every such tail was tried first, and brought back [an earlier bug](bug-vouch-cannot-decide-identity-fork.md) in three tests and one seed of the model. With that alone, a fetch of the whole range exited 3 at the primary's return, which does not link to the standby's last segment. A fetch and a recording now accept that one junction.
- **Test:** `a_vouch_for_a_standby_displaces_only_the_shared_sequences` in `gust-log`, and `own_broadcast_resumes_in_a_recording_only_after_an_explicitly_vouched_rival`.
