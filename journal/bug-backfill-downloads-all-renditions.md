# Missed parts were downloaded with every rendition

- **Found by:** a model tester (library).
- **Symptom:** After a suspend, viewers of a low rendition on slow links skipped 21 segments or played nothing more.
- **Cause:** Each fetch started with all renditions, and only a rewind narrowed it.
- **Fix:** It starts with the viewer's selection. Cost: a rewind of a named rendition reconnects once it has the
  manifest.
- **Attempts:** The viewers now advance without a gap, but on a lossy link they receive about three bytes for each
  one played, and were not steadily `live` within 60 s.
- **Test:** `archive_is_asked_only_for_the_chosen_rendition`.
