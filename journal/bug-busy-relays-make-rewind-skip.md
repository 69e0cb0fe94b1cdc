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
- **A wrong guess:** With only that fix, 4 of 40 rewinds skipped. A late listing through the proxy was suspected, and
  a pinned viewer was made to search twice. That rule had no test and is removed.
- **Third cause:** A build that printed each holder at each hole showed 3 skips in 360 rewinds, one of them not pinned.
  The viewers had received a shortened copy of a segment, with 7 of its 9 parts, and the next segment linked to the
  ninth. The viewer then judged that hole by whether the search for the *next* sequence was conclusive.
- **Third fix:** The rest of an unsealed fragment is skipped only if the fragment's own search was conclusive and overdue.
  Test: `shortened_copy_does_not_show_that_the_rest_of_a_segment_is_lost`.
- **The late listing** occurred once in those runs, without a skip. One whose `previous_sequence` lies in the
  requested range is now ignored. Test: `late_listing_of_a_later_range_denies_nothing`.
