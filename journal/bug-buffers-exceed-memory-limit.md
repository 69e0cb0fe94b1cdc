# A relay's buffers together exceeded a small memory limit

- **Found by:** a model, by reading. Another showed it on real processes.
- **Symptom:** four channels of 20 Mbit/s, and 96 viewers and fetches pinned to one relay and then suspended, took it to 170 MB with
  `limits.memory_mb = 128`. With each fsync delayed by 15 s too, it reached 162 to 188 MB, and 255 MB with a limit of 256.
- **Cause:** a heap profile at the peak showed three things. The limits of the buffers added up to more than the whole, and left nothing for the
  program's 28 MB. Encoded broadcasts were charged to nobody, so stopped viewers held 3 s of every channel (30 MB). And about 25 MB was
  outside the heap's live blocks.
- **Fix:** 32 MB is set aside, and the rest is divided into eighths that add up. Broadcasts are counted once for as long as any queue holds them. Beyond their
  share, a viewer whose socket is full loses its queued media after 1 s instead of 3, and stays connected. Under 512 MB, glibc gets one arena.
  The default limit is doubled, so that every share is as before.
- **Result, real processes, test profile:** at 128 the same load with the slow disk peaked at 109 MB twice with four cores, and at 114 MB with
  one core under the profiler. Viewers alone gave 73 MB, and fetches alone 87. At 256 it peaked at 153 MB.
- **Cost:** an explicit limit, or a machine with under 2.2 GB, gets half the cache, buffers and connections. With four relays at 128, two of them paused
  for 8 s, and 12 viewers and 8 fetches of four streams of 20 Mbit/s or one of 50, no viewer had a gap and every fetch was exact. The four
  publishers ended 4 s later than before. One run each.
- **Failed attempts:** 8 MB for pending reads and for writes gave 177 MB, and one arena as well gave 148. A share of 12 MB for assembly too cut the
  receipts from 65 to 10 in 18 s, because incomplete segments kept it full, so assembly keeps 32 MiB. The shares without the count of broadcasts
  gave 141 to 150 MB under the profiler.
- **Partly undone:** a model tester of this fix found that 0 of 20 fetches on slow links finished at 128, against 20 before, because the smaller limit on reads made
  [readers evict one another](bug-slow-readers-evict-one-another.md). Reads, the proxy and the connections' buffers have their earlier limits again. The tester's script then
  passed 20 of 20, and 40 of 40 at 6 Mbit/s. The load above peaks at 120 and 125 MB at 128, and was not measured again at 256.
- **Then:** under 2 GB the limits still added up to more than the whole (185 MB at 128), and a heavier load reached 161 MB. They now follow [one budget](memory-budget.md).
- **Tests:** `unread_broadcasts_are_dropped_sooner_only_beyond_their_limit` and `readers_get_a_quarter_of_a_small_memory_limit`.
