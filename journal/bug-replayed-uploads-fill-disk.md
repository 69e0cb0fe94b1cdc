# A viewer without a key filled the disks of relays

- **Found by:** a model tester of robustness.
- **Symptom:** Uploading 20 MB of downloaded segments again, whole and as prefixes, took three relays to 120 MB and
  `storage_full`.
- **Cause:** A relay took `Store` from any connection, wrote a held segment again to renew its retention, and kept up to eight
  prefixes.
- **Fix:** On a connection that proved no key, an unsealed prefix of a held segment is refused, and all late or unsealed uploads
  share a sixteenth of the quota and half of the upload memory. Refusing them all was rejected: a 0.5.0 publisher proves no key,
  and a receipt for its backlog needs a new record. Two related limits are fixed too: the client with the most tunnels gives way,
  and only roster members read shards.
- **Cost:** Replays can use up the share for the backlogs of 0.5.0 publishers, and repair copies what they store to the other
  homes. The share is counted anew after a restart.
- **Test:** The tests in `archive/replays.rs`, and `unproven_uploads_get_a_sixteenth_of_the_quota_across_files`.
