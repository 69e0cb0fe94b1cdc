# A relay whose standard output was full did not start

- **Found by:** A model tester, part `operator`.
- **Symptom:** It exited 1 at once, and the error was lost too.
- **Cause:** A failure to print its addresses was fatal.
- **Fix:** It is a warning.
- **Cost:** None.
- **Test:** `diagnostics::a_relay_starts_although_its_standard_output_is_full`.
