# A rewind skipped a publisher's backlog

- **Found by:** a model tester (history).
- **Symptom:** A `--from` viewer that reached the edge during an outage of the publisher skipped all 14 segments of
  it.
- **Cause:** The timer ran while no later video existed, so the first header after the outage made the gap final.
- **Fix:** The rule in [bug-rewind-abandoned-after-outage](bug-rewind-abandoned-after-outage.md). A rewind near the
  edge also detects the silence of the stream.
- **Test:** `rewind_that_reaches_an_outage_of_the_publisher_waits_for_its_backlog`.
