# Idle readers made saved video unfetchable

- **Found by** a model tester (robustness).
- **Symptom.** 214 connections each read a segment and never acknowledged it. A fetch failed after 33 s.
- **Cause.** Unacknowledged bytes counted against one limit for 60 s, first come, first served.
- **Fix.** While a reader waits for that limit, readers whose transfer is over 2 s old keep at most three quarters of
  it. The newest of them are disconnected. Evicting the oldest, as first suggested, would let no transfer finish on a
  full uplink, where every honest reader is slow. Releasing the charge after the write would not stop a client that
  never reads.
- **Cost.** In a read overload, readers in the last quarter may be disconnected and must retry.
- **Test.** `unacknowledged_reads_do_not_exclude_another_reader` in
  `crates/gust-swarm/tests/swarm/live/hostile_clients.rs`.
