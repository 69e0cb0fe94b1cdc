# A standby started during an outage

- **Found by:** A model tester (publisher).
- **Symptom:** With all relays paused for 7 s, a waiting encoder signed 55 parts and the channel was compromised.
- **Cause:** Time in which no home answered counted as time in which the head was still.
- **Fix:** A start needs a responsive home. After it has seen a running encoder it needs most of the homes, for 10 s after any
  outage or pause of its own. A start that was cut off and then finds another encoder's unended head waits 5 s.
- **Cost:** A standby does not take over while most homes are out of reach. Encoders that start in the same second, or on both
  sides of a partition, still conflict: preventing that needs a lease from a quorum, and so no start in a partition.
- **Test:** `crates/gust-publisher/tests/publisher/standby.rs`.
