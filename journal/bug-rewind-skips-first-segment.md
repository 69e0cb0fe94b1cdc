# A rewind that starts just before a show skips its first segments on slow disks

- **Found by:** a model tester of the final fault record.
- **Symptom:** `gust watch --from` starts 1 to 3 s before a channel's first show, and the relays' fsync takes 3 s. An `unavailable` gap covers the first one or two segments, which are saved 1 to 2 s later. The viewer exits 0 without them. The relays lose nothing.
- **Cause** (from reading the code): `get_deadlines` gives a rewind that has released nothing `UPLOAD_TIMEOUT` from its own start, so the wait for the show uses it up. `poll_part` then skips the hole, although the live head shows that the broadcast has those segments. With scripted relays it showed only if the rewind began at least 7 s before the show.
- **Fix:** None was tried, since the bug was found after the last merge.
- **Test:** `known_issue_rewind_skips_a_first_segment_that_takes_three_seconds_to_save` in gust-viewer, an expected failure. Its control saves without delay.
