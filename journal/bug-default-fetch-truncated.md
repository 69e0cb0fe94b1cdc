# A default fetch returned the start of a show as the whole

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** with eight of ten relays paused, it saved 6 of 20 segments with exit 0 and no note.
- **Cause:** `find_last_broadcast` was a second search without evidence rules, and ended the range at the newest segment that it found.
- **Fix:** a `Locator` inside the fetcher probes backwards on the same connections, and only finds the start. The range runs to the present, so its
  tail passes the one rule for absence, `Answers::has_quorum`. Separate searches were rejected: each would wait 3 s for a paused relay.
- **Cost:** a default fetch of an ended show fails while three domains among the first 20 ranks are silent.
- **Test:** `three_silent_domains_may_hide_the_rest_of_a_show_or_a_later_one`, and the property test `successful_fetch_has_or_names_every_saved_segment`.
  That test found that a first version overlooked emptied substitutes, in 8 of 300 seeds.
