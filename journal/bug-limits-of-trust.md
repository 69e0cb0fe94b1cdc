# Limits of revocation and fork detection that have no fix

A model listed these from the documented limits. In most, two histories give a node the same inputs, and it must proceed
in one of them.

| Limit | Why no rule removes it |
|---|---|
| `gust key revoke` exits 0 if every relay that it reaches colludes | Three colluders and two paused honest relays send the same messages as three honest relays and two crashed ones, where the command must succeed. Reading the record back does not help: colluders return it. The command already waits 3 s for every relay of every source |
| The default revocation misses an unused key from an offline clock that is over 60 s ahead | The revoker has no input that depends on that key. Each larger margin is exceeded by a faster clock, and revokes more keys that are delegated offline afterwards |
| A new viewer plays a revoked key if colluders answer and its honest relays stay silent past the timeout | The inputs are those of honest relays beside crashed ones, where the viewer must play. An honest answer at any later time stops the key |
| Seeds and a link that name only colluders hide a revocation | The viewer has no address of a relay that holds it. One honest source [is enough](bug-seed-hides-revocation-from-viewer.md) |
| A leaked, expired key can mark its channel | A signature has no trusted time, so the proof is identical to that of a fork that is found late. Ignoring it would let a rewind play either branch. One revocation clears the mark for good |
| A key that was delegated without a network file counts on every network | It names no network, and the keys of 0.4.0 and their recordings have that form. Two streams under such keys are a real conflict. `gust key delegate` binds the key whenever it finds a network file |
| Revocations, seals and vouches count on every network | A leak is not limited to a network, and the other two name segments by hash |
| Relays can force a lower quality or falsify a stall reason | Relays that throttle deliver the same bytes at the same times as a slow link |
| Four homes can feign overload | In a real overload every publisher must refrain from adding homes. The effect is small: while four scripted homes alternated between overload, silence and withholding, no part took over 0.9 s to the fifth (`the_push_stays_on_the_honest_home_while_four_alternate_between_overload_and_withholding`) |
| On an open network anyone can fill the disks | Channel IDs cost nothing, so no quota separates one party from many streamers, and saved segments may not be evicted. Grants, the default, are the fix |
