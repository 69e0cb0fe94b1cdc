# A file that waits under 10 s misses a show

A model tester published a short show beyond a partition during a file's wait of 5 s. The file exited 0 without it, and without a gap.

Short waits went unchecked, because the check came at the end: a file that had started with its publisher exited 4 if most relays had died by then.
Every wait is now checked, and a short one reads its quorum at the first part. Only a failed read is repeated at the end. The first 2 s remain the allowance for the clock's error.

Tests: `file_exits_4_after_a_short_wait_in_a_minority`, `file_exits_0_after_a_short_wait_although_most_relays_fail_later`.
