# The last backlog notice of an ended show never expired

- **Found by** a timeout of `an_unwatched_fork_marks_every_relay_and_late_viewers_until_a_revocation`.
- **Symptom.** A rewind waited 5 minutes for a segment that was never saved, after its publisher had exited.
- **Cause.** Only a later header or notice outdated a notice, and a publisher that has exited sends neither.
- **Fix.** After its end marker, a publisher that has announced a backlog signs an empty notice once that is uploaded.
  Any later notice makes the earlier ones expire after 7 s.
- **Failed attempts.** Expiring every notice after the end broke `announced_backlog_is_awaited_while_the_publisher_is_silent`.
  Commit e7a6d2e expired those that name an earlier broadcast: a file then lacked 50 of 95 saved parts after an outage of
  the publisher.
- **Cost.** One more message to each subscriber.
- **No fix.** A publisher that is killed sends the viewer exactly what one that is cut off sends, and its next run uploads
  the spool. The viewer waits, since the other choice loses video. So does one that misses the empty notice in its own outage.
- **Tests.** `last_backlog_notice_before_the_exit_is_empty`, `empty_notice_ends_the_wait_for_a_lost_segment`,
  `backlog_of_an_earlier_broadcast_is_awaited_through_an_outage_after_the_end`.
