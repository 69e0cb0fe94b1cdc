# A raid just before the show's end erased exit code 4

**Found by** a model tester. After a takeover's `unknown` gap, a raid within 2 s of the end made `gust watch` exit 0 (17 of 17 runs).

**Cause.** The end queued a play, `Unconfirmed` and `Raid`. While the application wrote the play, only `Raid` was readable, and the switch
discarded the warning as unread media. The cursor had already cleared its flag, so the next session inherited nothing.

**Fix.** `Unconfirmed` is no longer ordered with the media, so neither a pause, a switch nor a revocation discards it. It can now precede the last play.
Holding `Raid` behind it was rejected: a raid that is read over 2.5 s late joins its target at the live edge, which loses video instead.

**Test.** `raid_output::unconfirmed_end_is_reported_to_an_application_that_follows_a_raid_while_it_writes` in gust-viewer.
