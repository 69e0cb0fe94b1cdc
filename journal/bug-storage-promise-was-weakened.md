# The text of P4 had been weakened

- **Found by:** A model that [reviewed the changed tests](test-changes.md).
- **Symptom:** P4 had gained "of the first 20 ranks, by a roster at most 40 s old". The first clause hid the cost of
  [a fix](bug-saves-beyond-searched-ranks.md), and the second is only the checker's tolerance. It is not even true in a partition.
- **Change:** P4 has its text of 0.5.0 again. The checker is unchanged, and its additional rule is described apart from the promise.
- **A stale roster loses nothing:** 6 relays gained 120 at once, and clients fetched 6, 18 and 38 s later. All fetches were exact and timely
  on 12 seeds (simulated): `saves_are_fetched_while_the_publisher_has_yet_to_learn_of_120_new_relays`.
- **Open, with no fix:** If a partition hides the new relays, the publisher keeps saving on its old ones (3 of 3 seeds). It cannot learn
  of relays that it has never reached: `known_issue_publisher_saves_on_ranks_that_relays_beyond_a_partition_have_taken`.
- **Open:** Three domains beyond the first 20 ranks save nothing within 10 s. Counting them again would let a fetch deny saved video, and a
  deeper search was rejected in that fix: `known_issue_three_domains_beyond_the_searched_ranks_save_nothing`.
