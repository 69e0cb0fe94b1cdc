# A fetch waits for restarted relays while another is down

- **Found by:** a model tester (final record), on real processes.
- **Symptom:** With one of eight relays down and two just restarted, a range with a second without video took 11 s (0.1 s
  in 0.5.0). During a rolling restart it exited 1.
- **Cause:** By reading, a relay counts as rebuilding for 12 s after any start, even with its disk intact.
- **Fix:** None was tried, and it has no test yet.
