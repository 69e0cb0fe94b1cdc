# `gust raid` was refused once the encoder had stopped

- **Found by:** the browser suite with seven tests on four cores. Three HLS tests failed in their set-up, in one of two runs.
- **Symptom:** "your channel is not live; raid before you stop publishing", although `gust publish` ran and the viewers waited for it.
- **Cause:** the command required the status `live`, which needs a recent header with media. The tests raid just after their encoder
  exits, so they passed only while relays still announced its last part.
- **Fix:** the command also accepts a running broadcast whose encoder has stopped. The HLS tests are unchanged.
- **Cost:** such a raid takes 3 s longer, as the status does.
- **Test:** `a_raid_works_while_the_encoder_is_disconnected`.
