# A file viewer that started shortly before the end of an outage omitted those seconds

- **Found by:** a model tester (record), on real processes.
- **Symptom:** the file began up to 10 s after the viewer, without a gap. Reproduced: 20 of 65 parts missing.
- **Cause:** a recording went back to its start only after 6 s, and only if it had diagnosed the outage. It also
  dropped the parts that arrived while it waited for the records.
- **Fix:** no diagnosis counts. After one second a recording fixes its entry point: the one that it was shown by then,
  or else the keyframe before its start. It then holds what arrives until it may play.
- **Failed attempt:** fixing that point only once play is allowed. A joiner that waits 10 s for silent relays then
  needed their archive, and seven tests of joins failed.
- **Cost:** a slow join downloads the seconds that it took.
- **Tests:** `recording_that_starts_late_in_an_outage_gets_the_video_since`,
  `recording_that_starts_in_an_outage_begins_at_the_preceding_keyframe`.
