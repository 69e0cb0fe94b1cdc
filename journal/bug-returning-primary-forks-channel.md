# A returning primary forked the channel after a takeover

- **Found by:** A model tester, from a known issue.
- **Symptom:** The primary lost its uplink, its standby took over, and the primary returned to four of nine relays that had no path to the
  homes. Both encoders saved the same sequences, and the channel was `compromised` (3 of 3 runs, real processes).
- **Cause:** The primary released its backlog after 1.5 s in which no relay knew the head.
- **Fix:** [A lease from a quorum](encoder-fencing.md) for encoders that know of each other. It also orders two standbys that start together.
- **Cost:** Such encoders do not stream in a minority.
- **Tests:** `a_primary_that_returns_to_relays_without_the_head_or_the_record_of_a_takeover_yields`, which was an expected failure, and
  `no_mix_of_takeovers_heals_and_revocations_forks_the_channel_or_stops_it`.
