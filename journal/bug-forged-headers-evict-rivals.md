# Forged headers evicted the evidence of a fork

- **Found by:** a lead of a model tester of robustness, reproduced in the virtual network.
- **Symptom:** After 40,000 forged headers, three on each connection, a relay no longer saw the conflict with a header that it had held.
- **Cause:** Only one new header in 16 was verified. That disconnects a forger, who can connect again.
- **Fix:** After a forgery, every new header is verified for 10 s. That admits about 1.5 forgeries a second, fewer than one channel's
  headers. Verifying the history before an eviction was rejected, since it would block the relay for over a second.
- **Cost:** Under attack, a signature check for each new header, also if it is only announced.
- **Test:** `forged_headers_from_many_connections_do_not_evict_a_rival`.
