# `gust watch` exited while the relays that carry its channel were down

- **Found by:** a model tester, on real processes.
- **Symptom:** exit 1 with "do not admit", if every relay that answered blocked the channel.
- **Cause:** the refusals of a sample counted as the network's verdict. An operator's block and the network's denial are
  the same message.
- **Fix:** the command warns and waits, as the library and the browser do. It exits only with `--only-relay`.
- **Cost:** it also waits for a channel that is denied or has no grant. `gust status` still exits 1.
- **Test:** `viewer_waits_among_blocking_relays_until_the_carriers_return`.
