# Missed parts were downloaded with every rendition

- **Found by:** a model tester (library).
- **Symptom:** After a suspend, viewers of a low rendition on slow links skipped 21 segments or played nothing more.
- **Cause:** Each fetch started with all renditions, and only a rewind narrowed it.
- **Fix:** It starts with the viewer's selection. Cost: a rewind of a named rendition reconnects once it has the
  manifest.
- **Attempts:** The viewers now advance without a gap, but on a lossy link they receive about three bytes for each
  one played, and were not steadily `live` within 60 s.
- **Test:** `archive_is_asked_only_for_the_chosen_rendition`.
- **Where the bytes go:** Counted by message type after a pause of 15 s. At 1,200 kbit/s, the archive's download makes
  every live source look slow, so the viewer asks all its relays for the same parts, and half of the link carries duplicates.
  At 500 kbit/s, headers and listings take over a third of the link.
- **Further attempts:** Asking no live source while the archive has delivered a part within 500 ms made both viewers at
  1,200 kbit/s live, with a third fewer bytes, but neither at 500 kbit/s. Also ending the fetch near the edge added nothing.
  Neither is kept, because a holder that drips parts could then hold off the live sources.
