# A file gave up a primary's backlog at a takeover

- **Found by:** the model test.
- **Symptom:** a file put `unavailable` and `unknown` gaps over video that the returned primary saved seconds later, and exited 4.
- **Cause:** another state directory's show ended the wait for any broadcast that was still open.
- **Fix:** a file keeps waiting, as for any backlog, if the broadcast has a whole segment after the hole's. Headers alone, tried first, missed seed 61,003,197, where only an index showed it. A crash leaves less unsent.
  Once it is 10 s behind, it also waits 3.3 s for the record that counts the rest.
- **A second bug** then showed: the standby's first part directly followed the primary's last, and the file dropped it as `broken_link` with exit code 0, unless the closing record had arrived. A lossless output now accepts that start from the live feed as it does from a holder.
- **Test:** `file_waits_for_the_backlog_that_a_returned_primary_saves`.
- **Cost:** if such a primary never returns, the file is up to `--gap-timeout` behind.

**No fix** for a primary without a backlog: until it returns, a cut-off one looks like a dead one, and a file must follow the standby of a dead one at once. The gap is `unknown`, and the exit code 4.
The same holds for a vouched last segment that no relay has: the encoder's next run can still upload it, so a rewind waits as for any pending video.
