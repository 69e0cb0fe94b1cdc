# A pipe that had played nothing never exited if its outage covered the show's end

- **Found by:** a model tester (clients), on real processes. 0.5.0 has it too.
- **Cause:** a pipe enters only at a fresh header, and the end marker was stale when it returned.
- **Fix:** if the newest header is a stale end marker from after its start, it goes back to that start as a file does.
- **Tests:** `waiting_pipe_gets_a_show_that_ended_within_its_outage`, and for the other side `waiting_pipe_ignores_a_show_that_ended_before_its_start`.
