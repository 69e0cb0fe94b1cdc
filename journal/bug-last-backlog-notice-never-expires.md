# The last backlog notice of an ended show never expired

- **Found by** a timeout of `an_unwatched_fork_marks_every_relay_and_late_viewers_until_a_revocation`, which is also its test.
- **Symptom.** A rewind waited for a segment of an earlier broadcast that was never saved.
- **Cause.** Only a later header or notice outdated a notice, and a publisher that has exited sends neither.
- **Fix.** After the signed end, a notice that names an earlier broadcast expires unless it is renewed within 10 s.
- **Failed attempt.** Expiring every notice after the end broke `announced_backlog_is_awaited_while_the_publisher_is_silent`.
- **Cost.** By reading, an outage of the publisher after its end no longer keeps a viewer waiting for such a backlog.
- **Open.** A notice that names only the ended broadcast still delays a gap.
