# A lossless viewer ended without its raid after an outage

- **Found by:** a model tester (clients), once, after two short outages. Reproduced with scripted relays, whose links recover later
  than new connections. That this caused the tester's case is inferred.
- **Cause:** idle links count as responsive until their next ping. A fetch dialled anew, got the end marker, and ended the session
  while TCP's backoff held the notice.
- **Fix:** an end marker from the archive that no link has announced waits until a subscribed link has answered a ping. A notice precedes that answer.
- **Cost:** one round trip at such a marker.
- **Test:** `end_from_the_archive_waits_for_the_links_that_bring_a_raid`, which failed from an outage of 5 s on.
