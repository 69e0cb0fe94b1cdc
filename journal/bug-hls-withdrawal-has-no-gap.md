# A live HLS player missed a keyframe interval without a gap

- **Found by:** a model tester (fixes to the viewer), on real processes. A regression of 07d1d320.
- **Symptom:** if the key was revoked during the gateway's outage, its player missed 8 s with no `gap` event.
- **Cause:** the gateway withdraws segments at a revocation, and drops parts until a keyframe. It reported neither, and relied on
  the viewer's own gap, which covered other parts. The viewer now continues with the vouched parts, and has no gap.
- **Fix:** the gateway reports both as gaps with `output`: `hls`, once a player has requested a segment. Segments that a conflict
  withdraws have the reason `unavailable`.
- **Cost:** a revocation causes up to two more `gap` events. [The video is still missed](bug-live-hls-waits-for-a-keyframe-after-a-revocation.md).
- **Test:** `a_live_playlist_reports_what_a_revocation_withdraws_from_its_player`. The tester's script passes 8 of 8 runs.
