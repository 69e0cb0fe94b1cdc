# Lossless viewers missed the vouch of a restarted publisher

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** in 5 of 6 runs, viewers declared vouched video `revoked`.
- **Cause:** by reading, the last search for a vouch was skipped if the missing range before the new broadcast had
  already caused one, or the last skip was under 0.5 s old.
- **Fix:** the first sight of later video always causes one more search. The tester's script then passed.
- **Test:** `range_is_searched_once_more_when_later_video_appears`. Two tests against scripted relays did not hit the
  race, and were dropped.
- **Still open:** in a later run of the script on a loaded machine, one viewer again lacked one segment. That was not traced.
  `known_issue_video_whose_vouch_arrives_late_becomes_a_gap` shows a late vouch, not that race.
