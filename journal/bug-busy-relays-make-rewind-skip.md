# Busy relays made a rewind skip saved segments

- **Found by:** a model tester (history).
- **Symptom:** With relays capped at 8 Mbit/s, up to 9 of 40 rewinds had gaps, and 15 of 20 pinned ones hung.
- **Cause:** Holders that timed out behind a queue counted as not holding the segment, and a rewind dropped slow
  holders after 7 s.
- **Fix:** The rule in [bug-rewind-abandoned-after-outage](bug-rewind-abandoned-after-outage.md). Slow holders are
  no longer dropped. Cost: a rewind waits for a sole holder that is slow.
- **Test:** `rewind_waits_for_holders_that_list_a_segment_and_time_out`.
- **Second fix:** On a loaded machine two pinned rewinds still skipped one segment each. Reading showed two false
  denials: a full queue refuses a listed segment with `NotHeld`, and a failed relay's last listing outlived its
  discarded claims. Neither counts now. The first has `rewind_waits_for_holders_that_list_a_segment_and_refuse_it`.
- **Still open:** With only that fix, 4 of 40 rewinds skipped. The suspected cause is a late listing through the proxy,
  taken as the answer to a newer request. A pinned viewer now needs two conclusive searches in a row. One run then
  passed, but the cause is not confirmed, and this rule has no test.
