# The player called timely video late after a revocation

- **Found by:** a model tester (browser). A new browser test showed that the fix for a resumed encoder had not covered it.
- **Symptom:** with keyframes 15 s apart, the player said "The video is arriving too late" for 9 s. It then called the
  whole gap "signed by a revoked key", although the new key had signed most of it.
- **Cause:** the player discards parts until a keyframe, and the viewer knows only that no frame is displayed.
- **Fix:** from a discarded part to the next displayed frame, the reason is `awaiting_keyframe`. The notice says
  "because a key was revoked". No cost is known.
- **Failed attempt:** ending the wait at the keyframe's arrival showed the wrong reason for 40 ms, while it was decoded.
  Replacing only `delayed` left `slow_connection` for each part in flight under load. Those reasons now need a backlog of 3 s.
- **Test:** "reports the whole wait for a keyframe after a revocation".
