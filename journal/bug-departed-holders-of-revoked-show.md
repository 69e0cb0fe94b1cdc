# A fetch waited for the departed holders of a revoked show

- **Found by:** a model tester, on real processes.
- **Symptom:** after a thief's holders had left, the default fetch waited 15 s and exited 4.
- **Cause:** only named holders could deny a vouch, and a revoked key cannot name new ones.
- **Fix:** the homes answer for named holders that have no rank, once homes in three domains list the broadcast. A missing rank alone does not suffice: a lease also lapses beyond a partition, and the homes may then never have had the video or its vouch.
- **Test:** `fetch_after_a_revocation_asks_the_successors_of_holders_that_have_left`.
- **Cost:** none.
