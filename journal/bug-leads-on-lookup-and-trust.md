# Leads on lookups, operation and trust that needed no further change

Model testers of 0.5.0 left these leads, most from reading. A model checked each against the later code.

| Lead | Result |
|---|---|
| `--all-branches` and a plain fetch fail or omit video after a revocation | Not reproducible on real processes. The first saved every revoked segment, also after a valid show, and the second exited 3 |
| Five fast colluders end a revocation before a slow honest relay answers | Real processes, six colluders and one honest bootstrap relay of 30: paused for 1.5 to 2.5 s, it got 6 of 6 revocations. Paused for 4 or 8 s it got 0 of 4, and the command exited 0 after its 3 s wait. That is the [limit of any timeout](bug-limits-of-trust.md) |
| `gust status` calls a live channel offline or not admitted behind a seed of blocking colluders | Not reproducible on real processes: of 128 queries, 126 said `live`, and two exited 1 with "cannot tell" |
| `gust-lab relay --behaviours lure` names only itself | True, and a limit of that tool. Colluders name each other in the simulator |
| Colluders shorten a fetch, use up its replacements or conceal the order | Fixed with [the lookup](bug-fetch-trusts-first-five-relays.md) and [the quorum](bug-lone-relay-conceals-order.md) |
| `gust key vouch` and `gust raid` trust the first answers | Not reproducible on real processes with six colluders and two honest bootstrap relays: in 6 of 6 runs the viewer followed the raid, and the vouched video was fetched exactly |
| A listing cuts its statements without saying so | Clients list 256 sequences at a time, and `listing_carries_a_vouch_and_a_seal_for_each_sequence_of_a_page` shows that those fit |
| `gust publish --identity` vouches for a range that `gust key vouch` left out | Shown on real processes, and as documented: the state directory lists only what that encoder signed, and `--from` and `--to` restrict one command |
| A floor far in the future revokes new keys | Fixed: a delegation [reads the floor](bug-revoke-misses-fast-clock-key.md) |
| A shard audit can miss the loss of recent blocks | Six holders that were restored without the newest of 12 blocks had their shards replaced after 100 s (simulated): `shards_of_recent_blocks_are_replaced_after_a_restore_from_older_snapshots`. The five plain copies stay meanwhile |
| A default fetch returns nothing after the disks filled during a show | Not reproducible on real processes: with 3 MB on each of five relays, it returned all 13 saved segments, named the others, and exited 0 |
| The certificate watcher logs success although a restart is needed | Not reproducible on real processes: after a change of authority it warns of the restart |
| The browser's rewind shares the faults of a rewind across a revocation or fork | It shares their fixes. `web/test/continuity.test.ts` rewinds through both |
