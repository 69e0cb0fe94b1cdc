# Slow readers evict one another at the limit on reads: open

- **Found by:** a model tester of [the memory fix](bug-buffers-exceed-memory-limit.md), on real processes.
- **Symptom:** with three of five relays left at `limits.memory_mb = 256`, none of 40 fetches of a 20 Mbit/s show finished on links of 3 Mbit/s in three times
  the transfer's duration. All 40 did at the default limit. It is the same before and after that fix.
- **Cause, by reading:** once a reader waits for the shared limit, the newest of those whose segment has taken over 2 s are disconnected, although they still receive.
  They discard the partial segment and return.
- **Not fixed:** the archive does not know whether a socket drains, and a longer timeout would let clients that read nothing block the others. No fix was tried.
- **Test:** `known_issue_readers_that_need_seconds_for_a_segment_lose_it_at_the_limit_on_reads`.
