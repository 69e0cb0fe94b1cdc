# A snapshot of the disk signed an earlier end of a saved show

- **Found by:** a model that reviewed the fix for [copied state](bug-restored-state-closes-show-on-substitutes.md).
- **Symptom:** a publisher was cut off with three substitutes, and saved on them. A snapshot of its disk from before that started on the other side and closed the show. A fetch exited 0 without the rest.
- **Cause:** a copy was recognized by the creation time of `state.toml`, which a snapshot or a hard link preserves. It also asked only the first 30 ranks, while 64 can save, and after four hours it closed the show without any answer.

The relays' answers are exactly those after a kill with three other relays down. So the difference must come from the publisher's machine, or both must be treated alike.

| Option | Result |
|---|---|
| A later part outranks the close | It already does, once the partition heals. Until then no reader has that part |
| The close names the silent relays, and readers doubt it | Every such fetch exits 4, like one of an open show. It only adds a field |
| Every restart waits for all but two of 64 ranks | Deletes the detection, but with 5% of the relays absent 63% of the restarts after a kill cannot close their show, and with a fifth absent nearly all (calculated) |
| The holders report that the connection was closed, not lost | They may lie, and a one-way partition delivers the close |
| Substitutes save only once a quorum has registered them | A minority could no longer save |
| The boot ID in `state.toml` | Misses a rollback without a reboot |
| **An empty file in `/dev/shm`, named by the inode and time of the newest `state.toml`** | Chosen. Each write replaces it, and no snapshot of a disk has it |

- **Fix:** a state without its marker waits for all but two of the whole storage order. After four hours a run asks for only 10 s, and signs no close without the answers.
  At first it did not ask at all then, so a show stayed open after a long power loss. Rewinds waited for it in 1% of the model's seeds with leases.
  It first also awaited relays that had left, as a model tester found. It now asks for the leases of those without a rank, and drops the signed departures.
- **Tests:** `restart_after_a_reboot_does_not_await_relays_that_have_departed`, `restored_state.rs` in `gust-testnet`, and `a_copy_or_a_snapshot_of_the_state_file_is_recognized`.
- **Cost:** a reboot or a new container looks like a restore. The killed show then stays open, and runs exit 4 for up to four hours, while three of the first 64 relays are down: 3% of such restarts with 1% absent, and 63% with 5% (calculated for 64 relays or more).
  A fetch of that show delivers its saved video and exits 4. A killed run leaves one empty file until the next run or a reboot.

**No fix:** a snapshot of a running machine's memory includes the marker and the process, which cannot tell it from a suspend. Liars that hold the only copies can hide them from any rule.
