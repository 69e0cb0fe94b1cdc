# A rewind lost a part, or waited, where a primary resumed after a vouched standby

- **Found by:** a model developer, on real processes, after [the fetch was fixed](bug-vouch-hides-primary-show.md).
- **Symptom:** after a whole last segment of the standby, the primary's next part became a `broken_link` gap with exit 0. After a partial one, the rewind waited for the gap timeout.
- **Cause:** only the fetch accepted that junction, and the playhead has its own check of links. The primary's record counts the partial sequence, so its rest was taken for a pending upload.
- **Fix:** the playhead remembers where an explicitly vouched segment ends, and applies the fetch's rule there. The rest of a partial sequence has lost the fork.
- **Test:** `rewind_plays_the_primary_again_after_a_vouched_standby` in `gust-testnet`.
