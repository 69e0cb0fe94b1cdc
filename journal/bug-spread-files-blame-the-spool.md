# A publisher reported dropped segments after a run on another network, or an upgrade

- **Found by:** two model testers, on real processes.
- **Symptom:** a healthy show exited 4 with "a full or damaged spool has dropped N", and uploaded its spread files again.
- **Cause:** the earlier storage order was kept per channel, so another network's replaced it. And every saved segment before the first spread file counted as removed, although 0.6.0 kept none.
- **Fix:** `order.toml` beside each network's spread files has its order, and the last sequence before such files were kept.
- **Test:** `each_network_keeps_its_relays_and_the_sequence_after_which_it_has_spread_files`.
- **Cost:** one write for each run and each change of the order.
