# A rewind gave up video that no holder had denied

- **Found by:** the model test, in seeds 900194 and 7000229.
- **Symptom:** `unknown` and `unavailable` gaps, with exit 4, over video that was saved or about to be.
- **Causes:** in the first, the playing broadcast had no record yet, and the rewind took the sequences after its last part for a pause. Only files and pipes applied the rule for unrecorded broadcasts.
  In the second, the relays in reach had joined during a partition, and knew no address of the record's holders. No holder counted as silent, so the wait was 10 s.
- **Fix:** a rewind applies that rule once it has played a part. If no roster has any named holder, the holders count as silent.
- **Test:** `rewind_waits_for_video_that_no_holder_has_denied` in `gust-model`.
- **Cost:** if every holder of a lost segment has left the roster, its gap comes after the gap timeout instead of 10 s.
- **Traced, and not fixed:** in seed 47110153, a colluder completed the quorum of a show in a partition, and both honest holders of the record then lost their disks, so no reader can learn of it.
  In seeds 804638 and 7000187, a command exits 4 for a broadcast that no record closes: its publisher had exited 4, or was restored from a backup.
