# An output replaced the authority's ledger

- **Found by:** a model tester, on real processes.
- **Symptom:** `--output` or `--events` with the path of a ledger replaced it, and exited 0.
- **Cause:** the guard read the first line, which is empty in every ledger that Gust writes. Its test used a ledger written by hand.
- **Fix:** any line counts.
- **Test:** the ledger in `gust/tests/cli/output_files.rs` now starts like a real one.
