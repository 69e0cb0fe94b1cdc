# A copy of a relay without `public_address` reported no `duplicate_key`

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** a relay was moved with its data directory while the old one ran. Both were ready, and nobody dialled the new one.
- **Cause:** both advertised the learned address, so neither displaced the other's entry. Dial-backs reached the old host, and their reports of success were discarded.
- **Fix:** two rounds in which most asked neighbours report success and no dial arrives show a duplicate key, after about 17 s. A report still confirms no address.
- **Tests:** `copy_that_advertises_the_address_of_a_running_relay_reports_the_duplicate_key` and `false_reports_of_two_neighbours_show_no_duplicate_key`.
