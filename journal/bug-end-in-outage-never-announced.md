# A show that ended during an outage never ended for pipes

- **Found by:** A model tester, part `clients`.
- **Symptom:** The publisher exited 0 with everything saved, but pipes kept waiting and `gust status` said `streamer_offline`.
- **Cause:** Parts older than 5 s reach the relays only as uploads, the end marker too. Waiting viewers kept the feed alive,
  and its last live part hid the stored head.
- **Fix:** A silent feed announces a stored end marker above its head once, and to each later subscriber. Child relays pass it
  on. Answering with any higher stored head was rejected, since a viewer takes a head for an offer of live parts.
- **Cost:** Child relays request the last seconds from their upstreams in vain, within their retry budget.
- **Test:** `archive::late_end`. The tester's script passed with paused relays and with a cut publisher.
