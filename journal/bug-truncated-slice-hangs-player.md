# A truncated H.264 slice hung the browser player

- **Found by** the fuzz target `mp4_fragment`, after 1.2 million executions.
- **Symptom.** `PlayerAdapter` never returned from a signed fragment whose slice ends inside its reference list modifications.
- **Cause.** `read_golomb` took the end of the input for a set bit and returned 0, so a loop that waits for code 3 never ended.
- **Fix.** It returns `None` there, as every other read does. That also bounds each other loop over codes by the input's length.
- **Cost.** None.
- **Test.** `golomb_code_at_the_end_of_the_input_is_absent`. Not shown in a real browser.
