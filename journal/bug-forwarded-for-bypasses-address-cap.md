# One byte in `X-Forwarded-For` bypassed the cap on an address

- **Found by** a model tester (robustness).
- **Symptom.** Behind a proxy that appends to the header, 50 of 50 connections were accepted with a cap of 4.
- **Cause.** A header that was not UTF-8, or whose last entry had a port or brackets, left the proxy's exempt loopback
  address.
- **Fix.** Only the last entry is parsed, in all three forms. Entries that are no address share one cap. The server's
  own connection limit was also first come, first served: now the address with the most connections, if over 16, gives
  up its newest.
- **Cost.** At the connection limit, viewers behind one large NAT give way to others.
- **Test.** `every_forwarded_request_has_a_client_address` and
  `address_with_the_most_connections_gives_way_at_the_limit` in `crates/gust-net/tests/net/shared_limits.rs`.
