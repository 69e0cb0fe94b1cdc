# Files and rewinds in seeds 71,000,000 to 71,010,000

A sweep of the model test found 13 seeds with a viewer's violation. They have eight causes. The tests are in
`crates/gust-model/tests/viewers.rs`. A later change of any message can draw another run for these seeds.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 71000862 | A rewind exited 0 before the newest show | The ending saw the fetch's read quorum at once, but that read's records only at the next maintenance | The catalog imports the records before an end is judged |
| 71008138 | A `revoked` gap over saved video, whose vouches lay beyond a partition | A revoked key's head extended a broadcast that the identity key had left open. A sequence there was `Unclosed` with its segment in reach, and `Revoked` without | Both are `Unclosed` |
| 71004829 | A file called the rest of an unrevoked key's broadcast `revoked`, and exited 0 | That broadcast had no record, so it counted as the open tail of an earlier revoked one | The rule for what follows an unrecorded broadcast also overrides `Revoked` |
| 71003674, 71004289, 71007078 | A file gave up video that a restarted publisher later saved | It waited 3.3 s for the closing record, although not even the new broadcast's own record had arrived | A live file waits up to the gap timeout while the next broadcast has no record |
| 71004289 | That gap was then named `revoked` | A revocation overwrote the reason of a gap that was passed and not yet declared | It is declared first. The test is `revocation_keeps_the_reason_of_an_undeclared_gap` |
| 71006897 | A rewind skipped a backlog while it was being uploaded | A rewind never waited before a takeover by another state directory | A rewind into a file waits as a live file does, if the takeover is 10 to 60 s old |
| 71004082, 71005192, 71008042, 71009102 | A rewind stalled for five minutes in a hole that began at the retention limit | Each second one more sequence expired. Passing it restarted the 3.3 s wait for the rest | An expired prefix leaves the wait as it is |
| 71006708 | A rewind never got a read quorum after a partition had healed | Its fetch began while its control relays were colluders, and kept those as introducers | A read that follows a failed one draws them from the current control relays |

## The checker

In 71004157 a file passed the last, unsaved segment of a primary at a takeover, and exited 4. `docs/playback.md` promises
no wait there, and the limit `KilledPublisherReturns` covers it. But the checker excused only `restart` and `unknown`, and the
standby's link made this gap `unavailable`. It now excuses that too, if the gap lies within one sequence.

## Costs

- A file stalls for up to 5 minutes after a crash if it gets the next broadcast's video and none of its records.
- A file or fetch says `unknown` and exits 4, instead of `revoked`, while the identity key has not closed its broadcast.
- 71006897 is narrowed, not closed: a segment that is saved in the last round trip of any wait is still skipped, with exit code 4.

## Unseen seeds

Seeds 73,000,000 to 73,000,500 have one viewer's violation, which the earlier code has too. It is open. In 73000297 a publisher
is cut off just after a revocation, signs a broadcast that no relay sees, and is killed. The pipe sees the next run's broadcast begin,
takes it for the revoked one's successor, and names all before it `revoked`. A pipe reads no records there, so a fix must either add
that read or end every `revoked` gap at the revocation. Neither was tried. The test is
`known_issue_revoked_gap_of_a_pipe_covers_a_broadcast_that_it_never_saw`.
