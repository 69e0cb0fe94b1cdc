# A second signal did not stop a relay with a slow disk

- **Found by:** a model tester of storage.
- **Symptom:** With 5 s for each fsync, the relay exited 20 s after the second SIGTERM.
- **Cause:** The signal ended only the drain, and closing the stores then waited for their queues.
- **Fix:** The second signal exits the process, during the drain or the close. Everything acknowledged is already durable.
- **Cost:** The next start scans the open segment file, as after a kill.
- **Test:** The script of the report, which delays fsync with strace.
