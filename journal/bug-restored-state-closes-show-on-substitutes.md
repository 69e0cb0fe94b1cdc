# A restored state directory closed a show that substitutes had continued

- **Found by:** a model tester, on real processes.
- **Symptom:** a publisher was cut off with one holder and two other relays, and saved on those. A copy of its state from before that started on the other side, and closed the show. A fetch exited 0 with 407,500 of 537,500 saved bytes.
- **Cause:** a restart asked only the holders that its records named. The version that names substitutes exists only beyond the partition.
- **Fix:** `state.toml` holds the creation time of its own file while a broadcast is unsettled, so any copy of the file is recognized. A copy closes nothing while three of the relays that it knew are silent.
  Under ten relays, where one silent holder is tolerated, every restart applies that rule once a holder is silent.
- **Tests:** `restored_state.rs` in `gust-testnet`, and `a_copy_of_the_state_file_is_recognized`.
- **Cost:** after a kill, a state directory that was copied, or moved to another disk, leaves the show open and exits 4 while three of 30 relays are down, for at most four hours. Version 0.6.0 takes such a `state.toml` for damaged.

A snapshot of the whole disk keeps the creation time, so [a marker in memory](bug-disk-snapshot-closes-show.md) has since replaced it.
