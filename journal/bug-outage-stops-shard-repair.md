# Shards were not repaired after an outage

- **Found by** a model tester, on 24 real relays that were off for 3 h. The homes returned with empty disks, and further lost disks took the show.
- **Cause:** audits, the restoration of plain copies and the admission of shards used two wall-clock hours from the sequence.
- **Fix:** all three omit the relay's recorded outages. A relay with an empty disk has no such record, so it takes another relay's shard up to 24 h later. It does not audit that block.
- **Test:** `shards_are_repaired_and_restored_to_plain_copies_after_an_outage` kept 18 of 24 shards, and restored too few plain copies.
- **Cost:** a malicious relay can replay signed shards of the last 26 h, not 2 h, into evictable space.
