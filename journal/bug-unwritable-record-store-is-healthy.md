# A relay that could not write its broadcast records reported no problem

- **Found by:** a model tester of saves, on real processes.
- **Symptom:** with `broadcasts.redb` read-only on one of three relays, nothing was saved, and `doctor` exited 0.
- **Cause:** each of the three writer threads had its own loop and its own flag, and this one had no flag. None noticed a write that hung.
- **Fix:** one `StoreThread` runs every writer, and records a failure or a write of over 10 s. An idle store is opened again each second, so the problem shows
  before any show and ends with the repair. After five unanswered requests for its record, the publisher names the relay. That needs no new message, and covers a hang and older relays.
- **Tests:** `unwritable_store_of_broadcast_records_is_reported_until_it_is_repaired`, `failed_or_hanging_write_blocks_the_store_until_one_succeeds` and
  `publisher_names_the_relay_that_does_not_keep_its_record`.
