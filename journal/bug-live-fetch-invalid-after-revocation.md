# A recording fetched during a show failed after a later revocation

- **Found by:** A model tester (trust).
- **Symptom:** `gust verify` exited 3 for the whole file, once the relays had dropped the show.
- **Cause:** Its last saved segments had no vouch yet when they were fetched.
- **Fix:** A saved segment has its vouch on every acknowledging relay ([details](bug-fetch-before-vouch.md)).
- **Cost:** A recording holds one vouch for each segment.
- **Test:** `every_acknowledging_relay_holds_the_vouch_when_a_segment_is_reported_saved`.
