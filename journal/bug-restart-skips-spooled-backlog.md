# A restart signed a link below its own spool

- **Found by:** A model tester (history).
- **Symptom:** File viewers skipped 7 to 10 segments that were saved seconds later.
- **Cause:** The new broadcast linked to the homes' head, although the spool ended later.
- **Fix:** The link is the highest of both.
- **Cost:** None.
- **Test:** `a_restart_links_to_the_end_of_its_spool`.
