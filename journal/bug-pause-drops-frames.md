# A pause removed signed frames from extracted files and clips

- **Found by:** a model tester (known bugs), on real processes.
- **Symptom:** after a 4 s pause of an RTMP publisher, `gust verify --output` and `gust export` lacked 12 to 24 of 360 frames, with exit 0.
- **Cause:** each caller took skipped positions for missing media, and the assembler then discarded everything up to the next keyframe.
- **Fix:** `FragmentAssembler` decides from the signed link: a reported gap has no effect if the next part links to the last one.
  Treating every broken link as a gap was rejected, because a viewer need not pass on every part.
- **Cost:** a verifier recomputes a clip's tracks, so an affected clip has version 2, which 0.5.0 rejects. Version 1 clips still verify.
- **Test:** `skipped_sequences_remove_frames_only_if_the_link_is_missing`.
