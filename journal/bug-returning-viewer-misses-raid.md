# A viewer whose network was down during a raid missed it

- **Found by:** a model tester (clients). Reproduced on real processes with a cut of 39 s: neither a file nor a pipe followed.
- **Cause:** a relay repeated a notice only for a position within 10 s of it, and a relay that began to carry the channel
  later never got it.
- **Fix:** relays keep the newest notice, and send it to every new subscriber as `PastRaid`. The viewer follows it only
  if its session began over 2 s before. A separate message keeps 0.5.0 viewers and new joiners from following it.
- **Cost:** about 300 bytes for each subscription to a channel that has raided.
- **Tests:** `viewer_that_returns_at_the_live_edge_is_told_of_a_past_raid`,
  `past_raid_moves_only_a_viewer_that_was_watching_when_it_was_signed`.
- **Follow-up:** a model tester (fixes) saw 9 of 36 file viewers end first, because the fetch reconnected before the live
  links. A saved end marker now plays no sooner than 2 s after an outage or a revocation. Test:
  `recording_that_returns_after_the_end_waits_for_a_past_raid`.
