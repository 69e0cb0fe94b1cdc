# An old backlog kept the next broadcast from being spread

- **Found by:** a model tester of storage.
- **Symptom:** After a backlog three hours old, 0 of 119 new segments were spread.
- **Cause:** Relays refuse shards of sequences older than two hours, and the publisher retried each such block for 300 s in a
  window of four.
- **Fix:** The publisher skips those segments. Accepting old shards was rejected, since anyone could replay them.
- **Cost:** They get supplementary plain copies instead.
- **Test:** `backlog_past_the_retention_takes_no_block`, and the script of the report.
