# `gust status` confirmed a revoked key as live

- **Found by:** A model tester, on real processes.
- **Symptom:** With one colluder's answer and no read quorum it printed `live`, `confirmed` and the thief's title, and exited 0.
- **Cause:** `live` needed only a freshness proof, which an exported key signs itself.
- **Fix:** Without a read quorum an exported key's broadcast is `offline` with the reason `unconfirmed`, no title and exit 4.
- **Test:** `status_needs_a_read_quorum_to_call_an_exported_key_live`.
