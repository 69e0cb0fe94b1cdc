# A relay that started right after `relay leave` never joined again

- **Found by:** a model tester, on real processes.
- **Symptom:** it reported `departed` until another restart.
- **Cause:** it compared the departure's time with that of its start, in seconds and by a clock that can step. So a relay that had started with a fast clock also ignored a real departure.
- **Fix:** it never obeys the departure on its disk, measures its uptime by the monotonic clock, and ignores one from the second of its start that comes with the first catch-up.
- **Tests:** `relay_that_starts_in_the_second_of_its_departure_joins_again`, `relay_that_started_with_a_fast_clock_obeys_its_departure`.
