# Signals left unverified payload, or were ignored

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** `gust verify` and `gust export` left a `.gust-*` file. `gust fetch --output -` ignored SIGTERM while its reader was blocked.
- **Cause:** the first two had no handler, and the fetch blocked its runtime while it copied.
- **Fix:** a thread removes the staged file at a signal, and the fetch copies on the blocking pool.
- **Cost:** None.
- **Test:** `interrupted_verification_leaves_no_unverified_payload`.
