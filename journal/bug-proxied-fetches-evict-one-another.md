# Fetches through one relay evict one another

- **Found by:** a model tester, on real processes.
- **Symptom:** a quarter of 60 fetches with `--only-relay` exited 1 with "unreachable", after about 800 disconnections.
- **Cause:** the proxy forwarded every `Get`, and at its memory limit disconnected the client with the most bytes. Its limit on tunnels looked like a failed holder.
- **Fix:** a `Get` waits until memory is reserved for the most parts that its holder has listed, and its client is sent `Busy`, as at the limit on tunnels.
  Only silent clients, and holders that exceed their reservation, are evicted. [Checkpoints](bug-slow-readers-evict-one-another.md) tell silent from slow.
- **Tests:** `slow_clients_of_a_proxy_take_turns_and_none_is_disconnected`, `clients_that_read_nothing_do_not_exclude_another_from_a_proxy`.
- **Cost:** a reservation assumes full parts, so by default about 24 segments are on their way to a lone client, in place of 64 from each holder (calculated).
