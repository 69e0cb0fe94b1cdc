# Old shards and further copies took the room for a save

- **Found by:** a model tester of the relay fixes, and reading.
- **Symptom:** A full relay refused saves while it held shards from before its restart, or copies beyond the fifth.
- **Cause:** Only a run's own shards were known to be evictable. Further copies shared their files with required ones.
- **Fix:** The store appends both to a second file, marks that on disk, and deletes it whole. Such a copy earns no receipt and
  does not count among the five: an upload or an ordinary offer stores it again as required. Punching holes was rejected,
  since not every file system can, and each record would need a marker. The health check and the doctor omit both.
- **Cost:** A relay that succeeds a home downloads its further copies again. Shards that version 0.5.0 wrote, or that belong to a
  channel with a 0.5.0 home, still stay until they expire: they may be all that is left of saved video.
- **Test:** `shards_and_supplementary_copies_of_any_run_are_evicted_before_a_save_is_refused`,
  `supplementary_copy_is_evicted_for_a_save_unless_it_became_required`.
