# Rewinds played either branch of a fork

- **Found by:** a model tester (trust).
- **Symptom:** After a fork of two identity encoders and a revocation, viewers silently played different branches.
- **Cause:** Playback took the first valid branch, and ignored `is_disputed`.
- **Fix:** With a conflict proof, playback retrieves every branch as a fetch does, and a disputed sequence becomes a
  `broken_link` gap. The fetch starts with the viewer's records. Cost: such a rewind first waits for 20 relays. Two
  vouches of the identity key [could not decide a fork](bug-vouch-cannot-decide-identity-fork.md).
- **Test:** `rewind_plays_neither_branch_of_an_undecided_fork`.
