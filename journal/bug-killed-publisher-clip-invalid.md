# The clip of a killed publisher stopped verifying after a revocation

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** `gust verify clip.mp4 --network` exited 3, although the recording still verified.
- **Cause:** The clip held the last, partial segment, for which the publisher had not vouched. A clip is valid only as a whole.
- **Fix:** `gust export` leaves that segment out, with a note. `gust key vouch --recording` before the export keeps it. The
  browser player now also leaves an untrusted last fragment out of a recording, as `gust verify` does.
- **Cost:** Under a second of video, and a second pass over such a recording.
- **Test:** `export::clip_of_a_killed_publisher_verifies_after_a_revocation`, and in the browser "plays a killed
  publisher's recording without its revoked last segment".
