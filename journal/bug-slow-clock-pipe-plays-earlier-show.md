# A pipe with a clock over 60 s slow played a show from before its start

- **Found by:** a model tester (fixes to the viewer), on real processes. 0.5.0 passes.
- **Symptom:** after `wrong_clock`, it wrote the show that had just ended, and exited 0.
- **Cause:** the relays' clocks dated the session's start only within 60 s. By the wall clock the end came after it.
- **Fix:** they move the start forward by up to a day.
- **Cost:** if every connected relay claims a later time, a waiting viewer ignores a show that ends before then. Such relays can withhold it anyway.
- **Test:** `waiting_pipe_ignores_a_show_that_ended_before_its_start`.
