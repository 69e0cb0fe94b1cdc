# A rewind ignored the vouch that decides a fork

- **Found by:** a model tester (trust).
- **Symptom:** Up to 5 of 10 viewers played a rival's unrevoked branch, although the streamer had vouched for the
  other.
- **Cause:** Any branch of an unrevoked key ended the search.
- **Fix:** A branch does not end it while a newer key vouches for another, or while the channel has a conflict
  proof.
- **Test:** `rewind_plays_the_branch_that_a_vouch_decides_for`.
