# Video on relays that blocked its channel later was "never published"

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** a fetch exited 0 without a saved show, once its five holders had the channel in `channels.block`.
- **Cause:** a blocking relay sent an empty listing, which counted as evidence of absence.
- **Fix:** it lists the segments that it could have acknowledged, and still serves none. The existing rule for a listed and refused
  segment then makes the range unreachable. The error counts the blocking relays, and does not advise denying them.
- **Rejected:** handing the segments over. An operator who blocks a channel must be able to rely on not distributing it.
- **Cost:** a blocking relay reveals hashes and vouches until they expire, and a client asks it once in vain for each segment that it picks it for.
  Relays of 0.5.0 still list nothing.
- **Regression:** [a rewind from before such a show waited 5 minutes](bug-rewind-waits-for-blocked-show.md).
- **Test:** `segments_whose_holders_block_the_channel_are_unreachable`.
