# Input that waited through a suspend was live

- **Found by:** A model tester (record).
- **Symptom:** After a suspend of 20 s, a remote encoder's backlog played as `live` at an age of 18 s.
- **Cause:** Input was dated by the monotonic clock, which stops in a suspend.
- **Fix:** Sources date input by `CLOCK_BOOTTIME`. The publisher backdates its own queue by a jump of the wall clock. The first
  frames of an RTMP connection are backdated by a preceding pause.
- **Cost:** A forward step of the wall clock ages the input that is queued at that moment.
- **Test:** `input_that_was_queued_before_a_suspend_keeps_its_capture_time` covers the queue.
  `tests/regressions/suspend-signs-backlog-as-fresh.py` covers the input clock, and
  `consecutive_pauses_add_up_and_are_forgotten_once_the_reader_has_run_for_a_second` the pause before RTMP frames.
