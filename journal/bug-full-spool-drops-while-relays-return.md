# A full spool dropped segments while relays were still returning

- **Found by:** a model tester, on real processes with an uplink of a ninth of the stream, in some runs.
- **Symptom:** after an outage, the publisher abandoned a segment that one or two relays held, and exited 1.
- **Cause:** five seconds after the first relay answered, the silent ones counted as out of reach. Its own uploads can keep them silent for longer.
- **Fix:** while fewer than five answer, nothing is dropped until their number has been the same for 20 s without a receipt for an upload. That verdict then stays, so a lasting partition pauses the input at most once.
- **Test:** `relays_that_answer_late_behind_a_slow_upload_do_not_make_a_full_spool_drop_a_segment`, which abandoned 4 to 8 segments.
- **Not shown:** three runs of the script before the fix, with 24 publishers at 300 to 2,400 kbit/s, abandoned nothing. That this was the script's cause is inferred from the code.
