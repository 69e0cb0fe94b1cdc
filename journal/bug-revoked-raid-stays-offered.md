# The player kept offering a raid that a revoked key had signed

- **Found by:** a model tester (clients), in Chromium.
- **Symptom:** A paused page still showed "Go there" 12 s after the revocation.
- **Cause:** The key was checked only when the raid was reported.
- **Fix:** The player keeps the key's serial, and withdraws the offer at its revocation or when the channel is
  compromised. No cost is known.
- **Test:** "withdraws the offer of a raid whose key is revoked". The compromise has no test.
