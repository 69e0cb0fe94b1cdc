# A fetch failed if the publisher's outage ended meanwhile

- **Found by:** a model tester (record), on real processes: up to 16 of 120 fetches.
- **Symptom:** exit 1 with "were published, but no valid segment of them was found", while every relay was healthy.
- **Cause:** the fetch passed the unsaved tail, which was right at the time, and then found its successor among the new uploads.
- **Fix:** the command starts again, within its four attempts, as it does after a revocation. The script then had 0 failures in 120.
- **Cost:** such a fetch downloads its range twice. A hole that persists fails after four attempts instead of one.
- **Test:** `fetch_succeeds_if_the_rest_of_a_partial_segment_is_uploaded_meanwhile`.
