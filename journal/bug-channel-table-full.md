# Idle subscriptions filled the channel table, and no channel could start

- **Found by** a model tester (robustness).
- **Symptom.** 4,096 anonymous connections, or one relay, subscribed to 65,536 random IDs. Publishers stayed at
  `starting`.
- **Cause.** The table's limit was first come, first served. Dropping only channels without a grant would have left open
  networks exposed.
- **Fix.** The table refuses nobody. When it is full, the holder with the most channels that have no head loses its
  largest connection, until a quarter is free. Each relay is one holder, and all clients together are one. A connection
  with one channel is never evicted. The limit follows `limits.memory_mb`.
- **Cost.** During such a flood, an honest client that waits for many offline channels on one connection may have to
  reconnect.
- **Test.** `full_channel_table_admits_a_new_channel_and_keeps_waiting_viewers` in
  `crates/gust-swarm/tests/swarm/live/hostile_clients.rs`.
