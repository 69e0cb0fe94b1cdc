# A rewind hung with a fast clock

- **Found by:** a model tester (request history).
- **Symptom:** With a clock 8 s fast, `--from` stopped at the head of its join and never exited.
- **Cause:** The head seemed stale, so the rewind aimed at the wall clock, and a session that is far behind sent no
  challenge.
- **Fix:** It challenges while the head seems stale. Cost: one proof.
- **Test:** `rewind_catches_up_with_a_wrong_wall_clock`.
