# A live HLS playlist dropped a backlog without a gap

- **Found by:** two model testers (fixes to the viewer, and clients), on real processes. 0.5.0 has it too.
- **Symptom:** after an outage of 25 s the player lacked 15 s, and no gap was reported. It took `--output`, a late raid,
  or a show that ended in the outage.
- **Cause:** in each case the viewer releases its backlog at once, and a live playlist lists ten segments.
- **Fix:** the gateway follows its player's requests. If the player's next segment has left the playlist and it requests a
  later one, that range is a gap with `"output": "hls"`. After the end the command runs for as long as a player that is
  behind advances.
- **Rejected:** waiting for the player, which would hold up the file or hang without a player. A longer playlist only
  moves the limit.
- **Cost:** a player that pauses for long causes such a gap too. Of several players, only the most advanced is followed.
- **Tests:** `tests/regressions/hls-with-file-drops-backlog.py`, which failed without the fix, and
  `a_live_playlist_reports_the_unlisted_segments_that_its_player_skips`, which uses a new method.
