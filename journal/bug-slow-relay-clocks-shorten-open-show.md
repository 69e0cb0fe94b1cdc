# A fetch cut an open show at the relays' slow clocks, and exited 0

- **Found by:** the model test, once it had clock steps (seeds 1063 and 1803).
- **Symptom:** with all relays a day behind, a fetch gave one of 15 saved segments.
- **Cause:** an open show ends at the relays' time, so that a fast local clock adds no future sequences.
- **Fix:** the local clock also counts as far as relays list segments.
- **Test:** `fetch_of_an_open_show_has_the_video_beyond_the_relays_slow_clocks`.
- **Open:** the range grows only by what holders have listed by then, so the output can still end early. One of 1,000 unseen seeds shows that, with colluding homes, and was not traced
  (`known_issue_fetch_of_an_open_show_ends_early_among_slow_clocks_and_colluders`).
