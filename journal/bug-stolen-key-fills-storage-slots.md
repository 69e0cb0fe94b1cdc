# A stolen key can fill the slots of an unvouched sequence: no fix

- **Found by:** reading.
- **Symptom:** A relay that holds a thief's variants refuses the streamer's segment of the same key, also by repair.
- **Why there is no fix:** Without a vouch, thief and streamer can produce exactly the same messages, key proofs included. A relay
  that keeps the first variants is beaten by an early thief, one that evicts breaks its receipts, and one without a limit has its disk filled.
- **What holds:** No receipt is signed, the variants mark the channel compromised, and a newer key's vouch admits the segment. A
  publisher with the identity key vouches for each one.
- **Test:** `thief_who_fills_the_slots_of_a_sequence_is_exposed_and_only_delays_the_save`.
