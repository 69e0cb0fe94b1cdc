# A failed download froze the player, or ended it for good

- **Found by:** model testers, in Chromium.
- **Showed as:** a frozen picture under "Verified recording" when the server hung, "Cannot download" after 9 s of status 500, and "Invalid link" if a seed list was down
  for a moment. A relative `src` was an invalid link, and the page blamed the server for its own policy. A large file showed no progress.
- **Cause:** no request had a timeout, ranges were tried four times, and seed lists once.
- **Fix:** one function sends every request, fails it after 8 s of silence, and says whether the failure may pass. Ranges are retried for as long as they are needed, and seed
  lists while no relay is reachable. A drained buffer is `stalled`. The verifier reports the bytes that it has read.
- **Test:** `nginx: plays recordings and embeds across the server's faults`, in both browsers.
- **Cost:** a page whose server is down asks every 2 to 4 s. A missing CORS header looks like an outage, so it is retried too.
- **Left:** a streamed recording plays although a byte of its last three entries, the record, the claim of the whole show and the digest, is changed. Of 66 changed bytes
  only those three passed, with all video intact, and the page says that it does not check those claims. `gust verify` and "Open a file" refuse such a file.
