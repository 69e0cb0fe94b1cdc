# A revocation removed vouched video from an HLS rewind

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** The player of `--from -10m --hls` got frames 0 to 299 and 840 to 1,499 of 1,500, and no gap was reported.
- **Cause:** A flush dropped the eight to ten segments of read-ahead, and the viewer continued after them.
- **Fix:** A rewind withholds the unrequested segments and plays again from their first sequence. Each is served once the same
  parts have played under the new records. Any other part drops the rest, and its segment takes their number.
- **Rejected:** Dropping them and replaying would lose or repeat the frames up to a keyframe. Asking only for vouches does not cover a fork.
- **Cost:** A request for a withheld segment waits, and `--events` shows the replay as a new session.
- **Test:** `hls::a_rewind_serves_its_unrequested_segments_again_as_far_as_they_are_vouched_for`. It uses a new method, so the
  failure without the fix was seen only with the tester's script.
