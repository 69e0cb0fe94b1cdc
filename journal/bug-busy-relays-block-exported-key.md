# Busy relays kept an exported key from playing

- **Found by:** A model tester, on real processes.
- **Symptom:** Eight of ten honest relays refused a viewer. Nine of ten viewers played nothing in 60 s, although two relays admitted them and nothing was revoked.
- **Cause:** The [gate](key-gate.md) never timed out while more relays were busy than had answered. That rule gained nearly nothing, since a refusal [carries the channel's records](records-in-refusals.md).
- **Fix:** A busy relay times out after 10 s, like a silent one. Two answers are still required, and relays that lost their state still do not time out.
- **Not built:** A refusal that states that it has looked the channel up. Whoever can make every refusal empty for 10 s can also make the relay silent, and a refusal is not authenticated.
- **Cost:** Such a viewer starts after 10 s, not within 5 s. A relay whose refusals all precede the client's first bytes counts as silent.
- **Test:** `key_gate::busy_relays_delay_an_exported_key_for_a_limited_time_and_still_revoke_it`.
