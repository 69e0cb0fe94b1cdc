# The doctor reported a full disk on a relay with room

- **Found by:** a model tester of the operator tools.
- **Symptom:** `gust relay doctor` said "holds 50 of 40 MB" of a relay that used 25 MB.
- **Cause:** It summed file lengths, and version 0.5.0 punched holes in its files.
- **Fix:** It counts allocated blocks, and omits shards, which give way to saves. The health check omits them too.
- **Cost:** None.
- **Test:** `holes_and_shards_do_not_count_as_used_storage`.
