# A restored backup sealed the start of a saved segment

- **Found by:** A model tester (packaging).
- **Symptom:** After a revocation and a start from a backup of the state directory, a fetch returned 10,000 of 25,000 bytes.
- **Cause:** The backup's open segment looked like a crash. The homes' head does not show otherwise if it is revoked or of a later
  broadcast.
- **Fix:** The publisher also asks the homes for that sequence. A claim of a longer segment counts once a home supplies the signed
  part that follows the file's last.
- **Also considered:** Trusting the listing. One malicious home could then keep the last second of every crash from being saved.
- **Cost:** One listing from each home after a crash. A false claim delays the seal by 10 s.
- **Test:** `a_restored_backup_does_not_seal_a_prefix_of_a_segment_of_an_earlier_broadcast`.
