# Key commands ignored that a channel is retired

- **Found by:** Model testers, parts `trust` and `operator`.
- **Symptom:** `gust key revoke` said that video stays valid, and `gust key delegate` wrote a key that nothing can read.
- **Cause:** Neither looked at the floor that the relays reported.
- **Fix:** The first says that the channel is retired, and the second exits 1.
- **Cost:** None.
- **Test:** `membership::key_commands_say_that_a_channel_is_retired`.
