# Colluders made a restart delete video that only they had

- **Found by:** A model tester, on real processes, after the spool began to keep such files.
- **Symptom:** A run that reached only three colluders of 15 relays removed every file. All 9 saved segments were lost.
- **Cause:** They named only each other, and video that every storing relay has is spread.
- **Fix:** Until a registration succeeds, a run assumes as many relays as the state directory has, or up to five bootstrap relays.
- **Tests:** `colluders_that_name_only_each_other_do_not_make_their_copies_suffice`.
