# Live HLS omits the new key's video up to the next keyframe (open)

- **Found by:** a model tester (connectors), on real processes: 8 s with keyframes every 10 s.
- **Cause:** the revocation withdraws the start of the group of pictures, and a live viewer does not learn of its vouch.
- **Options:** the new key's pictures decode only from the revoked key's, so any fix must supply those.

  | Option | Objection |
  |---|---|
  | Fetch them with their vouch, as a rewind does | Every viewer of the channel would ask its few holders at the same instant, while those take the new broadcast |
  | Keep them if the new key's first part links to them | A link is no vouch, so this serves a revoked key's video. Parts in flight also break the link |
  | Sign them again with the new key | Files, rewinds and 0.5.0 viewers would play them twice |
  | Request a keyframe | RTMP has no such message |
  | Push the vouch and the revoked parts through the live tree | It would work, but needs new messages, and relays that keep what they now drop |

- **Attempt:** the first option, the only sound one without a new message. A page made the browser player seek to its position at each
  flush. Real processes, one viewer, three revocations for each cell; the figure is the time without a picture.

  | Keyframes | Waiting for one | Fetching the vouched pictures |
  |---|---|---|
  | Every 2 s, as advised | 0.8 to 1.8 s, then live at 0.6 to 0.7 s of delay | 1.0 to 1.4 s, then a replay 3.4 to 4.3 s behind |
  | Every 10 s | 7.1 to 8.7 s, then live at 0.5 to 1.1 s | 0.8 to 1.1 s, then a replay 3.0 to 4.2 s behind |

  It skips nothing, but is not adopted. With the advised interval the picture returns no sooner. With 10 s at 6 Mbit/s, 10,000 viewers
  would ask five homes for 37 GB at once (calculated), which endangers the saves of the new key. And a viewer cannot tell a vouch that is on its
  way from a thief's video that never gets one. A user who wants the pictures can rewind.
- **What is reported:** the browser names the wait, and then a gap of its whole length. HLS has a discontinuity. The video stays saved.
  See "reports the whole wait for a keyframe after a revocation" and `a_live_playlist_resumes_with_a_discontinuity_after_a_revocation`.
- **Test:** `known_issue_live_playlist_omits_a_new_keys_video_until_its_keyframe`.
