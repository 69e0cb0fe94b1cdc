# `doctor` hid problems behind an expiring certificate, and a byte-order mark stopped a relay

- **Found by:** a model tester, on real processes.
- **Showed as:** `doctor` exited 0 for a relay without traffic quota whose certificate expired within 30 days. A chain that an editor had saved with a byte-order mark failed with "KeyMismatch".
- **Cause:** `doctor` judged only the first problem. The PEM reader skips a section whose first line starts with the mark.
- **Fix:** `doctor` names every problem, and the worst decides. The marks are removed before parsing.
- **Tests:** `an_expiring_certificate_hides_no_other_problem`, `files_with_a_byte_order_mark_are_read_like_clean_ones`.
