# Publishers had not exited 15 s after their input ended (not reproduced)

- **Found by:** The [independent audit](independent-audit.md), after an overload and a power loss of all 32 relays.
- **Attempt:** Six publishers ran on 32 relays that were stopped for 98% of 15 s, killed, and restarted 5 s later (real
  processes). Their inputs ended before, during and after the outage. All saved and spread everything, and exited 0 within 8
  s of the restart or at the end of their input. The audit's load of viewers was not repeated.
- **By reading:** A publisher waits while a segment is unsaved, as it must. After that it waits for shards until 30 s after
  the last receipt, which is longer than the audit looked.
