# Shards that outlived their block failed a fetch

- **Found by:** a model tester (record), on real processes.
- **Symptom:** with every relay up, the fetch of a partly expired show exited 1 with `are unreachable`.
- **Cause:** three to seven holders had been down, so they kept their shards longer. They listed segments that they could not
  rebuild, and three domains that list and refuse a segment look like its ackers.
- **Fix:** past retention, a coded segment is a claim only once eight relays list it.
- **Rejected:** never listing those. The shards of a late backlog are promised for two hours from the save.
- **Cost:** such a backlog counts as expired if its plain copies are lost and under eight of the searched ranks have a shard.
- **Test:** `shards_past_retention_count_only_if_they_can_restore_a_segment`.
