# No vouch decided a fork of two encoders with the identity key

- **Found by:** a model tester (trust), and again by a model that reviewed changed tests.
- **Symptom:** the fetch exited 3 and advised `gust key vouch`, and did the same afterwards.
- **Cause:** each encoder vouches automatically for its branch, with the same serial as the command.
- **Fix:** the command signs with a key that it derives from the identity key, under the same serial. Such an explicit vouch outranks an automatic one.
  Relays and clients of 0.5.0 accept it as an ordinary vouch.
- **Rejected:** an added field, which 0.5.0 rejects in a session record. A higher serial, since only the retiring floor is higher. Letting the later
  of two explicit vouches win, since a vouch for a whole state directory would then reverse a decision unnoticed.
- **Cost:** an explicit vouch for a thief's branch now wins against the streamer's automatic one, where the fork stayed undecided.
- **Failed attempt:** the client's part alone. Two encoders' automatic vouches fill a relay's quota for a block of 64 sequences, and it refused the explicit
  one. The quota now counts by precedence. A relay of 0.5.0 still refuses it after so long a fork.
- **Regression:** the first version also disputed an automatically vouched segment beside an explicit vouch for a branch that no relay supplied. A model tester (fetch fixes)
  vouched for a dead primary's state directory, which lists segments that were never uploaded, and the standby's saved show became unfetchable. That rule is removed. So while
  the deciding branch is unreachable, a fetch can return the streamer's other one, as it did before.
- **Open:** the same tester showed that the losing branch's tail has no rival if it is longer, and stays valid. No fix was tried:
  `known_issue_branch_that_outlasts_the_explicitly_vouched_one_breaks_the_recording`.
- **Test:** `one_explicit_vouch_decides_between_two_automatic_ones` and `vouch_decides_a_fork_of_two_encoders_with_the_identity_key`.
