# Any web page could see what a viewer watched

- **Found by:** A model, by reading the documented limits.
- **Symptom:** A page that scans the loopback ports could read `/stream.m3u8`.
- **Cause:** The gateway allows every origin, so that web players work.
- **Fix:** On a port that the system chooses, the URL has a random prefix. Programs must read that URL anyway. Removing
  the header was rejected: it breaks web players and does not stop DNS rebinding. A fixed port keeps its URL, on which
  programs may rely. The relay's admin server stays without authentication: it is read-only, on loopback, and allows no
  other origin.
- **Cost:** A program that takes only the port from the printed URL must use all of it.
- **Test:** `watch_output::the_default_hls_url_cannot_be_found_by_a_port_scan`.
