# The status page showed dead upstreams and a stale rate

- **Found by:** A model tester, part `browser`.
- **Symptom:** "Upstreams 4" on a relay that was cut off, 445 kbit/s minutes after the encoder had stopped, and "Viewers
  0" during a replay.
- **Cause:** Pending subscriptions counted as upstreams, and the rate was the one that admission keeps for the channel's
  return. Replays are fetches, which have no subscription.
- **Fix:** The page counts upstreams that accepted and answer, shows a rate only within 5 s of media, and names the
  gauge "Live viewers".
- **Cost:** None.
- **Test:** `live::stats::a_channel_has_no_rate_without_media_and_no_upstream_that_is_silent`.
