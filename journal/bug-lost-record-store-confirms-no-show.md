# Relays that had lost only their broadcast records confirmed that there was no show

- **Found by:** a model tester, on real processes.
- **Symptom:** two of three relays started with a corrupt `broadcasts.redb`, and `gust shows` exited 0 with an empty list.
- **Cause:** the marker is compared only with the lease in `control.redb`.
- **Fix:** a relay with a marker and without its records deletes its roster, so that the existing recovery applies, also after a restart. Revocations stay.
- **Test:** `loss_of_the_broadcast_records_deletes_the_lease_that_the_marker_names`.
- **Not fixed:** an old but intact copy of that one file, and single corrupt rows, are not detected.
