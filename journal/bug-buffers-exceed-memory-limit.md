# A relay's buffers together exceed a small memory limit: open

- **Found by:** a model, by reading. Another showed it on real processes.
- **Symptom:** four channels of 20 Mbit/s, and 96 viewers and fetches pinned to one relay and then suspended, took it to 170 MB with
  `limits.memory_mb = 128`. With each fsync delayed by 15 s too, it reached 188 MB, and 255 MB with a limit of 256. The slow disk alone gave 114 MB.
  One run each.
- **Cause:** every buffer has its own limit. Those of the archive add up to the whole limit, beside the shares of the cache and the connections.
- **Failed attempt:** 8 MB instead of 32 MiB for pending reads and for writes gave 177 MB, and one allocator arena as well gave 148 MB. It was
  not kept, since it would refuse saves sooner and still miss the limit. A fix needs one budget that the cache, the connections and the archive share.
- **Test:** `known_issue_buffers_and_the_live_cache_can_exceed_the_memory_limit` only adds up the limits, since the peak depends on the machine's speed.
