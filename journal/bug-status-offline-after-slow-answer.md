# `gust status` called a live channel offline

- **Found by:** a model tester (history), on real processes.
- **Symptom:** `offline` with exit 0 after a first answer in 4.7 to 8 s, and beyond a partition.
- **Cause:** the first header gave the reason `delayed` before the challenge was answered. Silent relays were ignored.
- **Fix:** flowing headers mean offline only after 3 s. The command also needs a fetch's quorum for `offline`, and otherwise exits 1.
- **Cost:** 3 s for `delayed` and `encoder_stopped`, and one search for any `offline`.
- **Test:** `slow_first_answer_does_not_make_a_live_channel_offline` and `status_fails_while_three_domains_are_silent`.
