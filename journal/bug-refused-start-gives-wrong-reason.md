# A start that operators blocked asked for a grant

- **Found by:** The model that fixed [a start beside blocking homes](bug-publisher-exits-beside-blocking-homes.md).
- **Symptom:** With the first 64 of 70 ranks blocking a granted channel, the error said only to ask the authority for a grant.
  With 63 it exited too, although rank 64 carried the channel (scripted relays).
- **Cause:** A refusal does not say whose decision it is, and the message named only one cause. And after the connect timeout
  of 10 s, a single refusal ended the start while ranks were still untried.
- **Fix:** A refused start gets up to 20 s more to try every rank. The error names both causes and the limit of 64 ranks.
- **Rejected:** Lookups with an offset. Fetches know only 64 ranks too, so nobody would find what was stored beyond them.
- **Cost:** A true denial in a large network is reported once all ranks have failed, after at most 30 s instead of 10 s.
- **Test:** `a_start_uses_rank_64_and_otherwise_names_that_limit_and_the_blocks`.
