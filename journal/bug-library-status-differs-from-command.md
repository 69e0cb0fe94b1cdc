# `query_status`, and `gust status` with a fast clock, said `offline` too early

- **Found by:** a model that reviewed changed tests (the library), and a model tester (record) on real processes (the clock).
- **Symptom:** the library returned `Offline` 2 s into an interruption, and beside three silent domains. So did the command with a clock 10 s ahead.
- **Cause:** the confirmation of `offline` was in the command, and judged the age of a segment by the local clock.
- **Fix:** it moved into `gust-net` as part of `query_status`, and takes the median of the relays' clocks. `gust verify` and `gust key revoke`
  need only the records, must work beside silent domains, and call `query_status_once`.
- **Cost:** the library and `gust raid` take up to 4 s longer within 5 s of a publisher's death.
- **Test:** `status_query_does_not_say_offline_while_three_domains_are_silent` and `interruption_of_under_five_seconds_is_not_offline`, whose relays' time now differs from the local one.
