# Ten full relays stopped saving in a half-empty network

- **Found by:** A model tester (record).
- **Symptom:** With a channel's first ten relays full, its segments were never saved, although ten more had room.
- **Cause:** The walk along the storage order stopped at rank 10 if none of them stored.
- **Fix:** A substitute that refuses to store is passed over for a minute, up to rank 20. Silence still stops at rank 10, since it
  can mean overload.
- **Also considered:** Offering the backlog to each new substitute at once. With all disks full that raised the upload to 1.21
  copies (simulated).
- **Cost:** If every disk is full, a publisher dials 15 relays a minute.
- **Test:** `segments_are_saved_although_the_first_ten_relays_are_full`.
