# A reachable acknowledging relay could not serve its segment

- **Found by:** a model tester of storage.
- **Symptom:** With only one domain reachable, up to 9 of 13 fetches failed, although a relay there had signed the receipts.
- **Cause:** It had deleted its copy, and one domain has too few shards for a rebuild.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md.
- **Cost:** Storage takes 8 times the stream instead of 4.2.
- **Test:** `spread_segments_keep_exactly_five_plain_copies_through_restarts_and_losses`, which found one copy before the fix.
