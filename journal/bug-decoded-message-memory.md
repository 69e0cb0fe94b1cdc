# A decoded message took 15 times the memory that it was charged

- **Found by** a model tester (robustness).
- **Symptom.** With pipelined messages that were all ignored, a relay peaked at 274 MB although its input queue is
  limited to 16 MiB.
- **Cause.** Two bytes of an added field became one map entry, and the input queue and the deferred messages charged the
  frame's length.
- **Fix.** `AddedFields` holds one encoded byte string. Both queues charge `estimate_memory`, which counts a long frame
  without media four times.
- **Cost.** A field look-up scans at most 512 bytes. The encoding is unchanged.
- **Test.** `crates/gust-net/tests/decoded_memory.rs` counts the allocations of a full queue.
