# Live HLS omits the new key's video up to the next keyframe (open)

- **Found by:** a model tester (connectors), on real processes: 8 s with keyframes every 10 s.
- **Cause:** the revocation withdraws the start of the group of pictures, and a live viewer does not learn of its vouch.
- **Options, none built:** the new key's pictures decode only from the revoked key's, so any fix must supply those.

  | Option | Objection |
  |---|---|
  | Fetch them with their vouch, as a rewind does | Every viewer of the channel would ask its few holders at the same instant, while those take the new broadcast |
  | Keep them if the new key's first part links to them | A link is no vouch, so this serves a revoked key's video. Parts in flight also break the link |
  | Sign them again with the new key | Files, rewinds and 0.5.0 viewers would play them twice |
  | Request a keyframe | RTMP has no such message |
  | Push the vouch and the revoked parts through the live tree | It would work, but needs new messages, and relays that keep what they now drop |

- **What is reported:** the browser names the wait, and then a gap of its whole length. HLS has a discontinuity. The video stays saved.
  See "reports the whole wait for a keyframe after a revocation" and `a_live_playlist_resumes_with_a_discontinuity_after_a_revocation`.
- **Test:** `known_issue_live_playlist_omits_a_new_keys_video_until_its_keyframe`.
