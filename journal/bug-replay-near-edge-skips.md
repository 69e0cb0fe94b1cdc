# A replay that had been within 5 s of live skipped saved video

- **Found by:** a model tester (clients), in Chromium.
- **Symptom:** After a seek of 2 s and a pause of 30 s, the replay played its buffer and then jumped by 21 s.
- **Cause:** The verifier ends a rewind once it is `Live`, and then skips late parts. The player was still replaying.
- **Fix:** A `Reported` session that began as a rewind stays lossless. The player starts a new session to return to live.
- **Cost:** A library player with `Reported` playback must then skip a backlog itself.
- **Test:** "resumes a replay that was paused near the live edge".
