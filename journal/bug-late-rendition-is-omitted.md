# A briefly late rendition lost seconds of pictures and sound

- **Found by:** a model tester (fixes), on real processes.
- **Symptom:** a transcoder that paused for 2.5 s lost up to 9.8 s, silently in its HLS variant and for 0.5.0 viewers.
  `auto` stayed on it, and a second stop within 10 s had no gap.
- **Cause:** [an earlier fix](bug-stopped-rendition-looks-like-a-still.md) marked a track as omitted at its timeout, when
  a late track and a dead one look the same. For the next 10 s nothing waited for the track, so it could not time out again.
- **Fix:**
  - A late track's slices are empty, without the mark. The muxer keeps their audio, and signs the fragments once the
    track has caught up. The manifest waits meanwhile, unless the next common keyframe would be over 10 s after the last.
  - The mark follows once the loss is certain: after 3 s, at a change of the manifest, or at the end.
  - Lateness is judged at every cut, and a track within 1 s of the input is awaited again.
  - `auto` leaves an omitted rendition at the next keyframe of another. No switch enters an omitted rendition, or leaves
    a late one, whose fragments it would skip.
  - HLS warns, and starts a discontinuity in every variant where the gap ends.
- **Result:** on real processes, with keyframes 2 s and 10 s apart and two pauses of 2.5 s, new and 0.5.0 viewers had all 660
  pictures and 1,033 audio frames. A kill gave one gap, and two pauses of 5 s gave two.
- **Cost:** a dead track's gap lasts at least 3 s. Deferred fragments carry a capture time that is up to 3 s too late,
  which bounds the deferral. A 0.5.0 viewer cannot read the mark, and shows no gap for a real omission.
- **Rejected:** a longer timeout stalls every quality. Signing the audio meanwhile is the old bug. The main track cannot
  replace a variant, since its next keyframe is the one that changes the manifest.
- **Failed attempt:** the first version signed a late track's audio twice, which the frame counts showed.
- **Test:** `a_track_that_is_briefly_late_keeps_its_pictures_and_sound`, `a_track_that_stops_again_is_marked_as_omitted_again`,
  `an_omitted_rendition_is_one_discontinuity_in_every_variant`, `auto_leaves_an_omitted_rendition_and_returns_only_after_the_omission`,
  `switch_waits_for_the_late_media_of_the_playing_rendition`.
