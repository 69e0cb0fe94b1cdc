# A rewind of an exported key's show never ended while one relay of three ran

- **Found by:** a model tester, on real processes, as a regression of [the key gate](key-gate.md).
- **Symptom:** the rewind played nothing, ignored `--gap-timeout`, and gave the stall reason `ended`.
- **Cause:** video that the gate withholds is no hole, so no timeout ran.
- **Fix:** such video has the stall reason `unconfirmed`. After the gap timeout it is an `unknown` gap, with exit 4. Playing it, as a fetch does, would let one colluder play a revoked key.
- **What failed:** making it a hole of the archive. A recent show comes from the relay's memory instead, so the test has both ages.
- **Test:** `rewind_of_an_exported_key_exits_4_if_one_relay_of_three_runs` in `gust-testnet`.
