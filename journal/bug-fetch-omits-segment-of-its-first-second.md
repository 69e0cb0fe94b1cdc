# A fetch omitted a segment that was saved in the second of its start

- **Found by:** the model test, seed 9100508.
- **Symptom:** a show ended at 13.414 s and its last segment was saved at 13.572 s. A fetch from 13.581 s did not get the closed record, and exited 0 without that segment.
- **Cause:** the range of an open show ended before the current second, which "cannot have been saved". An end marker or a pause closes a segment early.
- **Fix:** the range includes that second. It is dropped without a wait if the holders deny it and nothing counts it.
- **First attempt:** requiring that segment made a fetch with a fast clock exit 4, which `fast_local_clock_adds_no_future_sequences_to_a_live_show` caught.
- **Test:** `seeds_with_rare_ends_of_a_show_have_no_violation`, and `fetch_of_an_open_show_has_a_segment_that_is_saved_in_its_first_second`.
