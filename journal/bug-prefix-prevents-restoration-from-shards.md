# An unsealed prefix kept a segment from getting its plain copies back

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** after an upgrade from 0.5.0, a segment in which the publisher had paused survived only as shards, while all others returned to five copies.
- **Cause:** the masks of an audit counted any stored entry of a sequence as its plain copy.
- **Fix:** they count only entries with a signed end.
- **Cost:** none. A whole segment of another branch still counts for its sequence, since a mask has one bit for each.
- **Test:** `unsealed_prefix_does_not_prevent_the_restoration_of_its_segment`.
