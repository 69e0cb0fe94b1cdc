# A gap has a false reason if a partition hides the records of a revocation

The model test showed two kinds. In seed 900,375, a pipe called everything up to the broadcast that it entered `revoked`, including a whole broadcast of the next key.
That gap now ends at the revocation if the pipe did not see the broadcast begin, and the rest is `late`.

In seeds 804,748 and 806,258, a revocation split an unregistered show. A rewind got the second broadcast, which links to nothing, and called the first a `restart`.
If a channel has a revocation, the time before a broadcast whose record is 10 s overdue is now `unknown`.

Two attempts failed on these seeds. One put the rule into the fetch's status, which never sees that broadcast: only the live feed had shown it. The other covered only
`NeverPublished`, whereas a fetch without any record says `BeyondHead`. Naming every uncounted sequence after a revocation `unknown` was not built, since each ordinary revocation would then end with exit code 4.

Tests: `gap_has_no_false_reason_if_a_partition_hides_the_records_of_a_revocation`, `pipe_does_not_call_a_show_revoked_that_it_missed_after_a_revocation`.
