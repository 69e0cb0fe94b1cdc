# Replay was missing after a revocation, or started at it

- **Found by:** a model tester (browser).
- **Symptom:** An ended show whose key was then revoked offered no Replay. After a revocation in mid-show, Replay
  started at the revocation.
- **Cause:** The button needed the state `ended`, and Replay started at the last broadcast. A revocation, a pause or a
  crash of the publisher each begin a new broadcast.
- **Fix:** A revoked channel with a timeline offers Replay. `ShowSearch` follows the links between broadcasts back to
  the last signed end. Cost: Replay first downloads 10 s of each earlier broadcast of the show, and of the show before
  it.
- **Test:** "offers the replay of a vouched show whose key was revoked" and "replays a show from its start, before a
  revocation".
