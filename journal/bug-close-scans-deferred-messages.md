# Each closed connection scanned all deferred messages

- **Found by:** a model tester of robustness, by reading.
- **Symptom:** During a catch-up, the work was the product of the closed connections and up to 16 MiB of messages. No stall was measured.
- **Fix:** A close removes one map entry, and the messages are dropped when they leave their queue.
- **Cost:** They keep their memory for up to 3 s, within the same limit.
- **Test:** `closing_scans_no_queue_and_still_drops_the_messages`.
