# Repeated raid notices moved the wrong viewers

- **Found by:** A model tester, part `viewer-fixes`, after relays began to repeat notices.

| Symptom | Cause | Fix | Test in `raid` |
|---|---|---|---|
| A viewer that started just after a raid left the channel's next show | A notice up to 5 s older than the session counted | It is not reported once a later broadcast has begun | `notice_of_an_earlier_show_does_not_move_a_viewer_of_the_next` |
| A late follower missed its target's own raid, and rewinds emitted `rejected` | Notices were dated against the wall-clock start of the session | A late raid's sequence is the session's start. An older notice is ignored | `late_follower_is_told_of_the_raid_of_its_target` |

- **Open:** A viewer whose network is down for 20 s across a raid returns at the live edge, and gets no notice. Repeating it
  to every subscriber was considered and not built: a new 0.5.0 viewer of an ended show would probably follow it.
- **Test:** `known_issue_viewer_that_returns_at_the_live_edge_misses_a_raid`.
