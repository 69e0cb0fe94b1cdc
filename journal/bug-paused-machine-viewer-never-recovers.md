# A viewer never recovered from a pause of its machine

- **Found by:** a model tester (request history).
- **Symptom:** After both clocks had stopped for 20 s, a pipe rejected every header, and a file was `live` 20 s
  behind.
- **Cause:** The identity key's proof was 20 s too low. No header could refute it, and only a tighter proof replaced
  it.
- **Fix:** A header beyond the bound causes a challenge to its relay, at most every 4 s, and a statement beyond the
  bound replaces the proof. The header alone does not drop it, since a thief could then end `live` at will. Parts
  that were in the socket at the pause still look fresh for one round trip.
- **Test:** `proof_is_replaced_after_both_clocks_of_the_viewer_have_stopped`.
