# Viewers lost saved video around a broadcast without a backlink

- **Found by:** a model tester (record), on real processes.
- **Symptom:** after a stop, a revocation and a restart, a paused file viewer declared its 15 missed segments `revoked`.
  If the new show began in the next second, every rewind dropped its first part as `broken_link`.
- **Cause:** a new run does not link to a revoked key's video. The timeline read that as proof that nothing precedes it,
  or as a fork.
- **Fix:** a lossless viewer that was stopped, cut off or behind asks the archive first. An unlinked start may follow an
  end marker.
- **Failed attempts:** always asking the archive delayed every handover to an unlinked key. Accepting an unlinked start
  after any part let the simulator's viewers pass between a thief's and the streamer's video without a gap (P2).
- **Test:** `vouched_video_is_played_although_the_next_run_does_not_link_to_it`,
  `unlinked_broadcast_in_the_next_second_is_no_broken_link`.
