# A blocked earlier show failed the default fetch of the next one

- **Found by:** a model tester (core fixes), on real processes.
- **Symptom:** all five holders of an ended show blocked the channel, and the next show was saved elsewhere. A default fetch exited 1 after 15 s.
- **Cause:** the locator follows the first header's link to learn whether the show began earlier. Since [blocking relays list their
  segments](bug-blocked-video-reported-never-published.md), that probe was unreachable, and became the start of the range.
- **Fix:** the walk ends if relays in three domains list that segment and block it, its key is older than the next one's and was not revoked by then, and
  fewer than three domains are silent. A note names it. With the same key, or after a revocation, it may be the same show, so the fetch still fails. The error
  now gives the `--from` that skips an unreachable start.
- **Cost:** a show that paused across the expiry of its key, and whose first holders then all blocked it, is fetched from the pause on, with the note.
- **Test:** `blocked_earlier_show_is_named_unless_it_may_be_the_same_run`. The tester's script failed before the fix and passes after it.
