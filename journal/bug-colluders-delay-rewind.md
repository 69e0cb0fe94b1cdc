# A rewind takes over 2 s to start among colluders: open

- **Found by:** the simulation of `wide-storage.toml`.
- **Symptom:** The p99 of seeds 1 to 4 is 2.6, 1.8, 2.8 and 2.5 s.
- **Cause:** Mostly the scenario's crashes. In one traced session the first segments had arrived after 0.24 s, and the viewer then waited
  out the 2.5 s for the records of a destroyed relay. Without the crashes, seeds 1 to 8 gave 1.3 to 2.2 s, one of them over 2 s.
- **Not fixed:** That wait keeps a new viewer from playing a revoked key, which matters more than half a second. Asking several holders
  for the first segment at once might remove the rest, at the cost of slow links. It was not tried.
- **Test:** `known_issue_colluders_delay_the_start_of_a_rewind`.
