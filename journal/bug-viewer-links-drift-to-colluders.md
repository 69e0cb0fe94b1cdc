# Viewers' links drifted to the colluders

- **Found by:** A model tester, on real processes.
- **Symptom:** After one turnover of 20 honest relays beside five colluders, 12 of 12 viewers had no honest link, and stayed live on a revoked key.
- **Cause:** Only lost links were replaced, and colluders never leave. Once the sample ran out, the replacements came from the links that were left.
- **Fix:** [Link renewal](link-renewal.md).
- **Test:** `viewers_keep_honest_links_through_three_turnovers` and `viewer_whose_links_all_collude_leaves_them_within_an_hour`.
