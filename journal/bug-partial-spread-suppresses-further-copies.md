# A block that was spread in an outage kept its segments at five copies

- **Found by:** a model tester (record), on a build without bug-evicted-copies-still-count.md.
- **Symptom:** With five of 24 shards stored, three withholding homes and two crashes lost a whole show, minutes after the outage.
- **Cause:** The ranks that should take further copies counted their one shard instead. That other fix took until their turn to audit,
  and needed twelve relays to answer.
- **Fix:** A supplementary offer makes such a relay audit its new blocks. If too few relays answer, it takes the copy.
- **Cost:** Four to seven more audits a minute for each live channel, beside the usual six.
- **Test:** `block_that_was_spread_in_an_outage_gets_supplementary_copies_within_70_seconds`.
