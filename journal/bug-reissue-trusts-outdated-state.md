# `reissue` reverted later decisions, and confirmed a restored ledger

- **Found by:** a model tester, on real processes.
- **Showed as:** after `reissue --snapshot --unlisted keep` and `submit`, a readmitted channel was denied again and a relay was back in its old domain, with exit 0. An offline `reissue` from the backup that `init --replace` advises omitted a later relay, also with exit 0.
- **Cause:** imported records got the present time as their serial. A ledger whose certificates all have an earlier key counted as compared for ever.
- **Fix:** an imported record keeps its serial. `init --replace` leaves a marker beside the ledger, which counts for a week and until the first certificate.
- **Options:** a time inside the ledger is restored with it. Always exiting 4 would break the documented change of authority.
- **Tests:** `a_denial_from_a_snapshot_keeps_its_serial`, `a_backup_from_the_change_of_authority_is_not_taken_for_a_compared_ledger`.
- **Left:** a backup of the whole directory from before the first `reissue` includes the marker, for that week.
