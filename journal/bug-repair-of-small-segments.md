# Repair copied at most 200 segments a second

- **Found by:** a model tester, on real processes.
- **Symptom:** with 15,000 segments of 5 KB on each relay, losses at the promised rate destroyed video of 11 of 16 channels.
- **Cause:** each download cost ten of 2,000 operations a second, whatever its size. One source also had only four downloads at once: 40 segments a second at a round trip of 100 ms.
- **Fix:** downloads have their own class of 12,000 operations a second, which falls with the CPU load like the others. They are charged by parts, and by bytes against the downlink. A source's window grows from 4 to 128 downloads or 8 MiB while they take under a second.
- **Result:** on real processes, 15,633 segments were back on both erased disks within 33 s, each time.
- **Tests:** `gust-testnet/tests/archive/repair_speed.rs`.
- **Cost:** repair may use about 60% of a core on an idle relay, where it had 10%. Each part has a signature, so the promise now also names a time per part.
