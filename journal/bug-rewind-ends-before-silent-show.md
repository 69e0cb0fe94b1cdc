# A rewind exited 0 before a show whose holders stayed silent

- **Found by:** a model, as the known cost of [an earlier fix](bug-rewind-waits-for-destroyed-relays.md).
- **Symptom:** after 40 s at a signed end with three domains silent, the state became `ended`, although they held a later show.
- **Cause:** a timeout stood in for evidence. No timeout can, since [departed and partitioned relays look alike](bug-departed-relays-fail-every-fetch.md).
- **Fix:** the viewer never ends without a conclusive search. Every 40 s it warns, and starts a new search, which drops denied
  relays. `gust watch` exits 1 at that warning, after the last byte, and lists the silent relays.
- **Rejected:** waiting for ever in `gust watch`. A script would hang in a network with three departed domains.
- **Cost:** in such a network a rewind exits 1 with all its video, and the browser player and `--hls` keep waiting.
- **Test:** `rewind_does_not_end_before_a_show_whose_holders_stay_silent`, which was an expected failure, and
  `rewind_names_three_lost_domains_within_a_minute_and_ends_once_one_is_denied`, which replaces the test that demanded the guess.
  Three tests of `wide_storage` demanded exit 0 after all homes were destroyed. They now demand the same bytes and exit 1.
