# A late third receipt counted copies that were about to expire

- **Found by:** A model tester (storage).
- **Symptom:** With one domain down for an hour, segments had expired 70 minutes after `saved`.
- **Cause:** Receipts counted however old they were, but a relay keeps a copy for two hours from its own receipt.
- **Fix:** When a segment would become saved, receipts older than 60 s are dropped, a suspend included. Those relays get the
  segment again, which renews their copies.
- **Also considered:** Dropping receipts as they age. An outage of one domain would then repeat every upload each minute.
- **Cost:** Up to two more uploads for each segment that waited over a minute for its third domain.
- **Test:** `a_late_third_receipt_saves_a_segment_only_after_the_other_two_are_renewed`.
