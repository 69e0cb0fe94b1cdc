# A backlog was saved after its vouch had expired

- **Found by:** A model tester (trust).
- **Symptom:** Segments that were saved three hours late were lost at the next revocation.
- **Cause:** Full disks still took the vouch, and dropped it after their retention. The journal marked it as stored for good.
- **Fix:** Every upload carries its vouch, without which the receipt does not count
  ([details](bug-fetch-before-vouch.md)).
- **Cost:** About 350 bytes for each upload.
- **Test:** `a_backlog_is_vouched_for_again_after_the_relays_dropped_its_vouches`.
