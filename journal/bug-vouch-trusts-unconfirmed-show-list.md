# A vouch took an unconfirmed list of shows as "no standby"

- **Found by** a model tester: `gust key vouch --recording` on the primary's side of a partition exited 0, and the standby's saved show was then disputed for good.
- **Cause:** the command used the shows of its query, and ignored whether a quorum had confirmed them.
- **Fix:** unless `gust shows` would exit 0 for the list, the vouches go only into the file, and the command exits 4. Both commands use one check.
- **Test:** `an_unconfirmed_or_truncated_listing_keeps_all_vouches_in_the_file`.
- **Cost:** in a minority, and for a channel with a full record table, the relays get vouches only with `--from` or `--to`.
