# A spool file was removed before its journal entry was durable

- **Found by:** A model that reviewed the code.
- **Symptom:** After a failed write or sync of the journal, nothing could vouch for the segment.
- **Cause:** The removal ignored both errors.
- **Fix:** It waits until the entry is written and synced.
- **Tests:** `a_spool_file_stays_until_its_journal_entry_is_written` and `a_spool_file_stays_while_the_journal_cannot_be_synced`.
