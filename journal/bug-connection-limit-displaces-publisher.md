# At the connection limit, viewers displaced a publisher

- **Found by** a model tester (fixes to the relay).
- **Symptom.** A publisher behind the same address as 30 viewers lost every link when the relays filled, and could not
  return.
- **Cause.** The fix in [bug-forwarded-for-bypasses-address-cap.md](bug-forwarded-for-bypasses-address-cap.md) closed
  the newest connection of the largest address, whatever its role.
- **Fix.** Connections of roster relays, and the eight publisher links of each channel, never give way.
- **Cost.** None.
- **Test.** `address_with_the_most_connections_gives_way_at_the_limit` in `crates/gust-net/tests/net/shared_limits.rs`.
