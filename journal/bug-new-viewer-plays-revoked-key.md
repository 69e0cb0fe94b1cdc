# A new viewer played a revoked key on one relay's word

- **Found by:** A model tester, part `known`.
- **Symptom:** With one colluder and four paused honest relays, the viewer was `live` on the revoked key after 3 s.
- **Cause:** A timeout of 2.5 s allowed play, however few relays had answered.
- **Fix:** Without a proof by the identity key, a silent majority is awaited for 10 s, and one answer never suffices
  while over two relays are silent or one is busy. Counting domains was rejected, since colluders name each other in
  several. Waiting for a majority without limit was rejected too: a link whose relays have mostly left would never play.
- **Cost:** An exported key or a rewind starts up to 10 s later while most relays are silent, and not at all while only
  one answers and over two are silent.
- **Test:** `record_quorum::a_minority_of_relays_cannot_make_a_joiner_play_a_revoked_key`.
