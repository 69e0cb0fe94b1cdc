# The newest name or title did not win

- **Found by:** model testers, on real processes and in the dashboard.
- **Symptom:** under an older exported key, viewers got the previous show's texts. A revocation brought back the texts of the launch. `gust profile` in a show's first second exited 0 and changed nothing.
- **Cause:** relays keep one value of a kind, that of the newest key. The publisher signed its launch texts again after a revocation, and took a change at its first sequence for an earlier show's.

| Option for the older key | Result |
|---|---|
| Relays order by sequence | Old and new relays would disagree for good, and a revoked key's future sequence would block the channel |
| Viewers take the title from the broadcast record | It has no name, and live viewers read no records |
| **Four kinds, of which the latest unrevoked counts** | Chosen. Relays need no change. A key takes the first kind in which it wins, so viewers of 0.6.0 see what they saw before |

- **Fix:** that, and the publisher adopts each change during its show. It signs one again after a revocation only if its key was never exported, since a thief's title must not survive. `gust profile` reads its change back, and repeats it if it lost a race.
- **Tests:** `profiles.rs` in `gust-testnet`.
- **Cost:** one more read in `gust profile`. An unrevoked stolen key that fills several kinds with future sequences outranks newer keys until it is revoked.
