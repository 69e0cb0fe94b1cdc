# Leads on lookups, operation and trust that needed no further change

Model testers of 0.5.0 left these leads, most from reading. A model checked each against the later code.

| Lead | Result |
|---|---|
| `--all-branches` and a plain fetch fail or omit video after a revocation | Not reproducible on real processes. The first saved every revoked segment, also after a valid show, and the second exited 3 |
| Five fast colluders end a revocation before a slow honest relay answers | Read: the submitter waits 3 s for every contact |
| Colluders shorten a fetch, use up its replacements or conceal the order | Fixed with [the lookup](bug-fetch-trusts-first-five-relays.md) and [the quorum](bug-lone-relay-conceals-order.md) |
| `gust key vouch` and `gust raid` trust the first answers | Read: the first uses the fetch's search, and the second waits for a confirmed order |
| A listing cuts its statements without saying so | Clients list 256 sequences at a time, and `listing_carries_a_vouch_and_a_seal_for_each_sequence_of_a_page` shows that those fit |
| `gust publish --identity` vouches for a range that `gust key vouch` left out | As documented: the state directory lists only what that encoder signed, and `--from` and `--to` restrict one command |
| A floor far in the future revokes new keys | Fixed: a delegation [reads the floor](bug-revoke-misses-fast-clock-key.md) |
| A shard audit can miss the loss of recent blocks | Read: each audit draws three new random blocks, so the loss is found later. The five plain copies now stay meanwhile |
