# Slow readers evict one another at the limit on reads

- **Found by:** a model tester of [the memory fix](bug-buffers-exceed-memory-limit.md), on real processes.
- **Symptom:** with three of five relays left at `limits.memory_mb = 256`, none of 40 fetches of a 20 Mbit/s show finished on links of 3 Mbit/s in three times
  the transfer's duration. All 40 did at the default limit. It is the same before and after that fix.
- **Cause, by reading:** once a reader waits for the shared limit, the newest of those whose segment has taken over 2 s are disconnected, although they still receive.
  They discard the partial segment and return.
- **Fix:** above a quarter of the limit, a relay also sends a client `Sent` between parts, every 32 KB. Every released client acknowledges each `Sent`, so the protocol is unchanged. A reader that does is not evicted.
  Relays get no such checkpoints, since a released proxy takes `Sent` for the end of a segment.
- **Options:** a longer timeout would let clients that read nothing block the others for as long. Sending a segment in pieces would bound a slow reader's memory, but read it from the disk many times.
- **Test:** `readers_that_need_seconds_for_a_segment_keep_it_at_the_limit_on_reads`.
- **Cost:** clients that keep reading at about 260 kbit/s each can hold the whole limit until their segments end, while the others queue.
