# A revoked key made the next show unfetchable

- **Found by:** a model tester (trust fixes), on real processes.
- **Symptom:** exit 3 if a thief published beyond a partition in the first 60 s after the revocation.
- **Cause:** the fetch read floors and serials as times, and another fix had moved both 60 s ahead.
- **Fix:** [the same](bug-named-revocation-lets-thief-replace-video.md), which reads neither as a time.
- **Cost:** None.
- **Test:** `revoked_rival_disputes_an_unvouched_segment_unless_it_follows_the_revocation`.
