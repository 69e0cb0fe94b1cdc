# A fetch through a blocking relay advised denying healthy relays

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** with `--only-relay`, the fetch waited 15 s and listed every other relay as silent.
- **Cause:** that relay forwards nothing of the channel, which looked like the silence of each holder.
- **Fix:** if the pinned relay's listing says that it blocks the channel, the fetch does not retry, lists no relay, and gives that cause.
- **Cost:** none.
- **Test:** `fetch_through_a_blocking_relay_is_not_retried_and_names_no_silent_relay`.
