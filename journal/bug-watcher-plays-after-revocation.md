# A slow application played a revoked key

- **Found by:** a model tester (library).
- **Symptom:** A `Watcher` that consumed a rewind in real time played a revoked key for 42 s.
- **Cause:** `next_event` did no I/O until its queue of up to 4 MiB was empty.
- **Fix:** It polls the connections once if it has not done so for 20 ms. It yields first, since the runtime
  otherwise never learns that a socket is readable.
- **Test:** `revocation_overtakes_the_parts_that_a_slow_application_has_yet_to_read`.
