# A recording of `--all-branches` lacked the conflict proof

- **Found by:** a model tester (known bugs), on real processes.
- **Symptom:** the first of two recordings verified although the fetch reported the proof.
- **Cause:** each was finished with the records known when its chain ended.
- **Fix:** all are finished after the [final request for records](bug-fetch-trusts-unsynchronized-relay.md).
- **Cost:** a file is opened for each write, so that many chains exhaust no descriptors.
- **Test:** `tests/regressions/all-branches-lacks-proof.py`, and `revocation_during_a_fetch_makes_it_outdated` for the request.
