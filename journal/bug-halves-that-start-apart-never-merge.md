# Two halves that started in a partition never merged

- **Found by:** a model tester, on real processes.
- **Showed as:** 90 s after the heal each half had its own roster, and a revocation had not crossed. No relay reported a problem.
- **Cause:** a relay dialled bootstrap addresses only while it lacked links, and otherwise only relays in its roster.
- **Fix:** it keeps dialling the bootstrap and seeded addresses that its roster lacks, until they are in it. The interval grows with the roster, so all relays together dial four times a second, however many there are.
- **Test:** `sides_that_start_apart_merge_through_their_bootstrap_relays`.
- **Cost:** those four dials a second for as long as a listed address never answers.
