# Damaged shards passed every audit

- **Found by:** a model tester of packaging.
- **Symptom:** A flipped bit in the shards of 18 relays, two every 31 s, went unnoticed, so two crashes lost the segments.
- **Cause:** Audits compare listings, and nothing read a shard before a rebuild.
- **Fix:** Holders verify their own shards as in bug-damaged-segment-file-is-not-repaired.md, and forget corrupt ones, which
  audits then replace. Plain copies stay too.
- **Cost:** The reads of that entry.
- **Test:** `corrupt_shards_are_found_and_replaced_without_a_reader`, and the script of the report without its wait for a release.
