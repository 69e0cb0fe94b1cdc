# Live HLS omits the new key's video up to the next keyframe (open)

- **Found by:** a model tester (connectors), on real processes: 8 s with keyframes every 10 s.
- **Cause:** the revocation withdraws the start of the group of pictures, and a live viewer does not learn of its vouch.
- **Not tried:** replaying the withdrawn segments from the archive through a second watcher, as a rewind does with its own.
- **Test:** `known_issue_live_playlist_omits_a_new_keys_video_until_its_keyframe`.
