# 78 kB of requests made a relay allocate 1 GB

- **Found by** a model tester (robustness).
- **Symptom.** 75 connections selected a subset of the renditions, requested 4 s of video 16 times and never read. The
  relay aborted.
- **Cause.** Queued live parts were assumed to be shared with the cache. A subset was cached by its raw selection byte,
  and only the first eight were, so each further request made a copy that no budget counted.
- **Fix.** Selections are normalized. A queued frame is charged unless it is a broadcast or another reference to its
  payload exists. Live media behind a blocked socket is checked for its age every 5 s, because it outlives the cache.
- **Cost.** One timer for each blocked connection.
- **Test.** `copies_of_parts_count_against_the_memory_budget` and
  `unread_shared_parts_are_dropped_without_further_traffic` in `crates/gust-net/tests/net/shared_limits.rs`.
