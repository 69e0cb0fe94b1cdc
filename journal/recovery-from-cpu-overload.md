# Saves took minutes to resume after a CPU overload

- **Found by:** A model tester (record), who also saw two file viewers omit saved parts and suspected its own firewall rules.
- **Attempt (real processes, debug build, no firewall):** 10 relays, two of them killed, and 40 channels of 1.6 kB/s, each with a file viewer
  and a rewind, all on four cores. The relays shared one core with 150 busy loops for 60 to 75 s, in which no viewer was live.

| The four cores afterwards | Backlog saved | Viewers live | Status and fetch |
|---|---|---|---|
| Otherwise idle; the cluster normally uses 1.6 | Within 30 s | 65 of 80 after 20 s, all after 30 s | Not sampled |
| Shared with a simulation and other builds | After about 2 minutes, when the input had ended | None until then | Fetches took up to 38 s, and one of eight `status` calls failed |

- **No omission:** In both runs every publisher exited 0, and all 80 files were complete to the end.
- **Cause:** The recovery needs more than twice the steady CPU. The viewers used 1.7 cores instead of 0.2, and the relays up to 2.1 instead of 0.9.
  The viewers' share was not profiled. This is [the slow recovery near saturation](bug-slow-recovery-near-saturation.md), and stays open.
- **Test:** `known_issue_recovery_near_cpu_saturation_is_slow`.
