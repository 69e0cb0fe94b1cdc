# A standby's exported key expired without a warning

- **Found by:** A model tester (operator).
- **Symptom:** A standby waited beyond the end of its key, and exited 1 only when the primary failed. The channel stayed off the air.
- **Cause:** The key was checked only when a segment was signed.
- **Fix:** A start that waits for another encoder checks it against the relays' time, warns, and exits 1 at the expiry. A warning is
  due when its threshold is crossed, so a pause no longer skips it. The status line shows the expiry from the start.
- **Cost:** None found.
- **Test:** `a_waiting_standby_warns_before_its_session_key_expires_and_then_exits`.
