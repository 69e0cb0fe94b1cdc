# One silent relay kept a lossless viewer in a revoked range

- **Found by:** a model tester (fixes to the viewer), on real processes. 0.5.0 passes.
- **Symptom:** after 12 s of unvouched video, a file or rewind played nothing of the next show for over 35 s.
- **Cause:** a revoked segment is searched again if the last search began over a second ago. Each search dialled the silent relay
  and waited 3 s for it, so every segment cost one, in each pass over the range.
- **Fix:** if the relays that answer are conclusive, a repeated search dials a failed relay without waiting for it, as a fetch does.
  After 40 revoked segments the viewer is live within 4 s, where it was not after 108 s (scripted relays).
- **Rejected:** never waiting. After an outage of all relays, the first to answer would decide that a vouch is absent.
- **Cost:** none found. With three silent domains the search is as slow as before.
- **Test:** `silent_relays_do_not_delay_each_revoked_segment`.
