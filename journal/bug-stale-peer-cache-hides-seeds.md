# A stale peer cache hid the seeds

- **Found by:** A model tester, part `robustness`.
- **Symptom:** Once the cached relays had left, every command said that no relay is reachable, although a seed answered
  in 400 ms.
- **Cause:** With a cache, a seed had 250 ms, and a later answer was discarded.
- **Fix:** A seed is abandoned before its 10 s only after a known relay has shown that it runs. Commands with a final
  answer give every seed 3 s in any case, so that neither the cache nor the fastest seed decides alone.
- **Also:** `gust watch` resolves its seeds again while no relay answers (`a_viewer_plays_once_its_seed_returns`).
- **Cost:** A viewer with a slow seed makes two more connections before it starts. Other commands start 3 s later if a
  seed is silent.
- **Test:** `first_contact::a_slow_seed_is_used_when_the_cached_relays_are_dead`.
