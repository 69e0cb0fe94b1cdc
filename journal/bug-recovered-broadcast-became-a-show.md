# A recovered broadcast became a show of its own

**Found by** the model test, seed 71002325: after a power loss and two revocations, `gust shows` listed a show that nobody had published, and the default fetch lacked the real one's start.

**Cause.** A spooled segment that the journal lacks makes a run create a record for its broadcast. That record began a new show, although an earlier run had settled the broadcast as a continuation.

**Fix.** The new record takes its show, predecessor and title from the journal's record of that broadcast.

**Test.** `recovered_broadcast_stays_in_its_show`.
