# A key that expired during a pause left the broadcast without an end

- **Found by:** A model tester (record), by reading. Another model showed it on real processes with a key of 10 s and a pause of 15 s.
- **Symptom:** The publisher exited 1 without an end marker, and a file and a pipe stayed `stalled`.
- **Cause:** The end marker was signed only with the key's last sequence. After a pause the next broadcast starts above it.
- **Fix:** Once the start checks show that no other encoder took over, the publisher signs one empty end marker at the sequence
  after its head, which its high-water mark had reserved. In either case it saves its spool before it exits 1.
- **Rejected:** Marking the part that closes the paused segment. It is signed before those checks, and would split a show
  that a standby has continued. Signing the queued input into the key's remaining past sequences could conflict with an encoder
  in a partition.
- **Cost:** None found. Queued input is discarded and reported, as before. A live viewer plays nothing of a key that expired
  over 60 s ago, so after a pause of 80 s a pipe logged the end but stayed `stalled`. [That is fixed too](bug-pipe-misses-end-of-expired-key.md).
- **Test:** `a_session_key_that_expires_during_a_pause_ends_the_broadcast_unless_another_encoder_took_over`.
