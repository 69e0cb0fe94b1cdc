# A file that was behind at a revocation skipped saved video

**Found by** a model tester: 32 of 36 file viewers had a `late` gap of 6 s, if a later show had other renditions.

**Cause.** A revocation clears the last header, which `Timeline::insert_part` took for a join. It adopted the manifest of a live part of the
later show and switched back at the next saved part, and each switch waits for a keyframe.

**Fix.** A session that has released a part and still has a position adopts a manifest only from the part at that position.

**Test.** `renditions::file_that_is_behind_at_a_revocation_ignores_the_renditions_of_a_later_show` in gust-viewer.
