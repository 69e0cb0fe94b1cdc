# Checks at dd16687

All on real processes, on one loaded machine. Two small changes of the viewer follow that commit.

| Check | Result |
|---|---|
| The testers' 104 scripts for 0.5.0 | 98 pass. The lone relay is a known issue. Five can no longer set up their bug, and have [replacements](test-changes.md) |
| Upgrades from 0.4.0 and 0.5.0, with stored data and a rolling restart | 193 of 193 checks hold |
| [Recovery from a pause](outage-recovery.md) | 3 of 3, in 3 to 4 s, on an idle machine |
| [Fuzzing](fuzzing.md) | No finding |
| A model tester's record of 15 loaded histories with faults | No wrong, misordered, revoked or stale-as-live part, and no saved segment lost |

In that record, 8,645 of 8,710 saved segments were fetched after two permanent crashes. The other 65 were revoked without a vouch, because the
harness deleted their state directory. Seven violations were the product's: a [partial segment](bug-kill-leaves-signed-segment-partial.md), a wrong
reason in a status, and four stale heads in a status. Seven were documented limits, and 43 were failures while the CPUs were saturated.
Of 139 missed deadlines, 119 coincide with saturated CPUs, and 20 were not traced. It did not cover video, HLS, the browser or retention.
