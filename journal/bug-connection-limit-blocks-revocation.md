# Relays at their connection limit refused a revocation

- **Found by:** A model tester, part `operator`.
- **Symptom:** Viewers filled `limits.connections` of the bootstrap relays. `gust key revoke` exited 1 after 10 s, and all 100
  viewers played the leaked key on.
- **Cause:** A full server refused before it had seen a claim to priority, and the command gave up although the relays were only busy.
- **Fix:** A full server accepts 32 more connections, eight from one address, and refuses those whose first bytes claim no priority.
  When all 32 are taken, one that is 3 s old gives way. The command retries busy relays for 30 s, and its status query and vouch
  claim priority too. Closing a viewer instead was rejected, since anyone can make the claim.
- **The same for one address:** A second model tester filled `limits.connections_per_address` with viewers behind the streamer's NAT.
  Such an address now gets those eight connections too.
- **Cost:** A refusal now waits for the client's first bytes. An attacker with four addresses can still compete for the 32.
- **Tests:** `relay::a_revocation_reaches_relays_that_are_at_their_connection_limit` and
  `lasting_connections_and_one_address_cannot_take_every_slot`.
