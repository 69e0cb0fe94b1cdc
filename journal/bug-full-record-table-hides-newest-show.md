# A full record table hid the newest show

- **Found by:** two model testers, on real processes.
- **Symptom:** after 120 broadcasts of the identity key, a saved show of an exported key was in no answer. `gust fetch` exited 0 with the previous show, and `gust shows` without the new one.
- **Cause:** a full channel kept the records of the highest precedence. A holder dropped the new one and still answered `Kept`, and only single sequences were doubted.
- **Fix:** the records of the eight newest broadcasts stay whatever their key. A share for exported keys would leave the same fault between an older and a newer one. A holder acknowledges only what it stores, and `gust shows` exits 4 for a full channel.
- **Tests:** `gust-testnet/tests/broadcasts/full_channels.rs`.
- **Cost:** a stolen key can evict the eight oldest records of a full channel. Readers then call nothing absent.
