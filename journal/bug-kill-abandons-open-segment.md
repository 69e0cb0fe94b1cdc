# A plain kill could cost the open segment

- **Found by:** A model that compared the specification with the code.
- **Symptom:** Rarely, the restart abandoned the last segment and exited 1.
- **Cause:** A part could be sent before it was written, and a kill after a file's creation left it empty. Sealing what relays hold instead
  would vouch for parts that a stolen key may have signed.
- **Fix:** A part is sent after its write, or after 5 ms. A disk that is behind is waited for once, so the old window remains on one. A file
  is renamed into the spool with its first part.
- **Tests:** `a_part_holds_back_the_network_until_it_is_written`, which covers the wait but not a kill.
