# A replay ended while it still had video to play

- **Found by:** a model tester (browser).
- **Symptom:** After a pause in the last 13 s of an ended show, the player showed "Ended" and "Gap: 11 s skipped to
  return to live".
- **Cause:** The verifier reaches the end before playback does. The player took "the verifier has ended, and the
  picture has not moved for 1.5 s" as the end, and returned to the live edge. A decoder that needs over 5 s to start
  did the same: with that delay injected, both browsers showed frame 169 after frame 0.
- **Fix:** A replay is ended or revoked only once its buffer has played. A show that ends during a pause at the live
  edge continues as a replay. The read-ahead limit now applies at each fragment, since a hidden tab gets messages
  while its timers are throttled. No cost is known.
- **Test:** "plays the rest of an ended show after a pause", "replays an ended show although the decoder starts late",
  "bounds its read-ahead while its timers are throttled" and "keeps the position of a replay in a hidden tab".
