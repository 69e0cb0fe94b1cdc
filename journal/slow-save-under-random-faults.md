# A save of 10.4 s under random faults: not reproduced

- **Found by:** A model's sweep of e7a6d2e: `gust-lab explore --all-properties`, seed 510090.
- **Cause then:** A substitute that had refused a segment got no offer of it for 8 s.
- **Since:** [A full relay's first receipt ends that backoff](bug-freed-disks-pause-input.md). That has its own test, but is not shown to
  be what cured this seed, which now also passes with that change reverted.
- **Attempts (simulated, at b56c957):** The seed has no violation. Neither have 150 seeds of its scenario, and no save in seeds 510000 to
  510599 takes over 10 s. No expected failure could be written, so the README's line was removed.
