# A relay with a slow clock discarded recent records in its catch-up

- **Found by:** a model tester of [the clock compensation](network-clock.md), on real processes.
- **Symptom:** a relay that was 4 minutes slow got a new disk after a show. It had every segment and no record, and once the other two lost their disks, `gust shows` confirmed that no show existed.
- **Cause:** the catch-up ended before the offset was measured. Records over 60 s ahead were refused, and the relay still counted as synchronized.
- **Fix:** the first exchange on a link takes records up to 6 minutes ahead. Waiting for the measurement was rejected: with one neighbour there is none.
- **Test:** `relay_with_a_slow_clock_catches_up_on_recent_records_before_it_knows_its_offset`.
