# A steady backlog, and a reconnected encoder's queue, were signed as fresh

- **Found by:** a model tester, on real processes.
- **Showed as:** viewers were `live` on pictures that were 10 to 29 s old.
- **Cause:** any delay that was steady for 4.5 s became the new reference. Frames were dated when the pipeline read them, and a connection that waited behind another was read late.
- **Fix and cost:** [input-age.md](input-age.md#a-steady-delay-is-no-evidence).
- **Tests:** `a_backlog_behind_a_link_without_spare_capacity_never_looks_live`, `a_blocked_server_keeps_the_newest_encoders_and_dates_their_frames_by_arrival`.
