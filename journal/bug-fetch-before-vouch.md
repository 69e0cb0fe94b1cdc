# A revocation invalidated up to 16 saved segments

- **Found by:** A model tester (history).
- **Symptom:** With the publisher paused and its key revoked from another machine, a fetch exited 0 without 10 of 26 saved
  segments.
- **Cause:** The identity key vouched for 16 segments at a time, independently of `saved`.
- **Fix:** One vouch for each segment. It answers each receipt, or precedes an upload, and the receipt counts only once the same
  relay has stored it. The wire protocol is unchanged.
- **Also considered:** Sending the vouch with the last part. A kill could then leave signed proof of a segment that no relay has.
  A first version also delayed the substitute for a full disk on a saturated uplink, until waiting receipts counted as evidence.
- **Cost:** `saved` comes one round trip and one relay fsync later. Each home gets one more message and stores about 350 bytes
  more for each segment (calculated), which doubles an idle publisher's messages.
- **Test:** `crates/gust-publisher/tests/publisher/vouches.rs`.
