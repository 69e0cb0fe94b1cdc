# A transcoder below real speed took every quality off the air

- **Found by:** A model tester (clients).
- **Symptom:** With ffmpeg at half speed, all viewers were `stalled` after 9 s and for good. The publisher blamed the uplink
  twice a second. A transcoder that stopped in the last second of a connection likewise held the main track for 4.5 s.
- **Cause:** The timeout started over for each fragment, and none waited long by itself. Nothing was emitted while the
  transcoders finished. Each empty part counted as a recovery of the input, which renewed the warning.
- **Fix:** A fragment is late relative to its arrival, or to real time if the input is faster. Time in which the publisher
  itself blocked the input does not count. A track that is over 1.5 s behind leaves the manifest. Fragments and timeouts
  continue at the end of a connection.
- **Cost:** A track that stays slow is awaited for 1.5 s every 10 s, as a stopped one was.
- **Test:** `a_track_at_half_of_real_speed_is_left_out`, `stale_input_that_trickles_in_causes_one_warning`, and the script
  of the report. For the end of a connection,
  `a_transcoder_that_never_finishes_holds_back_no_chunk`.
- **Rerun on real processes:** With a transcoder that is stopped 0.8 s before the encoder disconnects, the source keeps all 180 frames. The
  publisher still warns of input that is 5 s old, probably because the last cut is flushed only after the 4.5 s wait for the transcoder.
