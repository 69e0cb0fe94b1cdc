# A long show cannot be fetched after an interrupted repair

A model tester stopped three homes for 35 s. The repair left scattered segments on a substitute, which outlived their neighbours, and every later fetch exited 1.

A recording starts again after each expired hole, and each restart counted toward the limit of four attempts. Such a restart shrinks the range, so it needs no limit, and now resets the count.
Test: `recording_starts_after_the_last_of_many_expired_ranges`.
