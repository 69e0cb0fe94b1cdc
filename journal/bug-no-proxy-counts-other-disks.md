# `--no-proxy` returned segments from other relays' disks

- **Found by:** a model tester (storage), on real processes.
- **Symptom:** a relay that held only shards supplied whole segments.
- **Cause:** its listing includes what it can rebuild.
- **Fix:** with `--no-proxy` the search drops those claims.
- **Cost:** None.
- **Test:** `fetch_from_one_disk_ignores_what_the_relay_would_rebuild`.
