# A new viewer played a revoked key on one relay's word

- **Found by:** A model tester, part `known`.
- **Symptom:** With one colluder and four paused honest relays, the viewer was `live` on the revoked key after 3 s.
- **Cause:** A timeout of 2.5 s allowed play, however few relays had answered.
- **Fix:** Without a proof by the identity key, one answer never suffices while another relay is silent, busy or
  catching up, and a silent majority is awaited for 10 s. Counting domains was rejected, since colluders name each other
  in several. Waiting for a majority without limit was rejected too: a link whose relays have mostly left would never
  play.
- **Cost:** An exported key starts up to 10 s later while most relays are silent, and not at all while only one answers
  and others are silent.
- **Test:** `record_quorum::a_minority_of_relays_cannot_make_a_joiner_play_a_revoked_key`.
