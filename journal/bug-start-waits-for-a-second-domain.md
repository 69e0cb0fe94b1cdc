# A start waits if its clock disagrees with the only domain in reach (no fix)

- **Found by:** A sweep of the lab ([liveness-sweeps.md](liveness-sweeps.md)).
- **Symptom:** The publisher warns and holds its input until the partition heals.
- **Why no fix:** Nothing shows which of the two clocks is right. Signing by one that is fast uses sequences that a later
  start on the other side takes for unused. Signing by one that is over 3 s slow makes a second encoder take the head for
  old, and start. Either marks the channel compromised, whereas waiting costs only time. With one domain nothing could be
  saved anyway.
