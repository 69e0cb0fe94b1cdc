# A rewind played a revoked key from a relay that had not caught up

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** all 21 parts of a revoked key played from a relay that restarted while the others were silent.
- **Cause:** a rewind may start on relays that cannot catch up, and then needed no current records at all.
- **Fix:** until a synchronized relay has answered, it plays only what the identity key's holder produced, and says
  `unconfirmed`.
- **Cost:** an exported key's unvouched video cannot be rewound from such relays.
- **Test:** `rewind_plays_no_exported_key_from_relays_that_have_not_caught_up`.
