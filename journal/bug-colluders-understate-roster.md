# Colluders made a restart delete video that only they had

- **Found by:** A model tester, on real processes, after the spool began to keep such files.
- **Symptom:** A run that reached only three colluders of 15 relays removed every file. All 9 saved segments were lost.
- **Cause:** They named only each other, and video that every storing relay has is spread.
- **Fix:** Until a registration succeeds, a run assumes as many relays as the state directory has, or as the bootstrap list names.
- **Failure:** The first fix counted at most five bootstrap relays. A second tester lost 7 or 8 of 8 segments with a new state directory among four colluders of 20 listed relays. The whole list now sets the copies. Other rules keep the cap, since listed relays may have left.
- **Open:** A new state directory with a short list cannot know the size of the network.
- **Tests:** `colluders_that_name_only_each_other_do_not_make_their_copies_suffice`, `a_first_run_among_colluders_keeps_its_files_if_the_bootstrap_list_names_more_relays`.
