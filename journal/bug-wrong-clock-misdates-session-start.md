# A wrong wall clock misdated a waiting viewer's start

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** with a clock 40 s fast, a file lacked the first 25 s of a show after an outage. With one 10 s slow, the
  viewer exited at the end marker of a show that was already over.
- **Cause:** an offline channel has no freshness proof, so the wall clock alone dated the start of the session.
- **Fix:** if every relay's clock differs from it by 2 to 60 s, the nearest of them dates the start. One honest relay
  prevents a false correction.
- **Test:** `waiting_recording_with_a_fast_clock_gets_the_start_of_a_show_after_an_outage`,
  `recording_with_a_slow_clock_ignores_a_show_that_ended_before_its_start`.
- **Second case:** a model tester of this fix started the viewer without a network. It chose its first position before any relay
  had answered, and played nothing. The first correction now moves that position. Test:
  `recording_with_a_wrong_clock_that_starts_without_relays_gets_the_video_since`.
