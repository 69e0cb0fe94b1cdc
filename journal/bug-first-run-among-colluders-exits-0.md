# A first run among colluders exits 0 with video that only they have (no fix is possible)

- **Found by:** a model tester, on real processes. Earlier steps are in [bug-colluders-understate-roster.md](bug-colluders-understate-roster.md).
- **Symptom:** the network file names four colluders of 20 relays, which list only each other. The publisher exits 0.

**Why no rule can tell.** Take a network of four honest relays, in which a publisher must exit 0, and let it grow to 20. The four now collude, and run as they did before:
the same keys, certificates and roster, with fresh leases. A publisher with the original network file and a new state directory receives the same bytes in both cases, so it exits 0 in both.

| Option | Why it fails |
|---|---|
| The certificate states how many relays were certified | The colluders present their original ones. It would help only against later colluders, and would stop a network that has shrunk |
| The network file states the size | An old file states four. A current one can already list more relays or a seed, which does prevent exit 0 |
| The authority signs the size again and again | Nothing could be published while the authority is offline, and its key would have to be on a server |
| Never exit 0 on a first run, or in a small network | The second run sees the same bytes, and every small network would always fail |

- **What limits the damage:** the video stays in the state directory for two hours, and any run that reaches an honest relay uploads it again.
- **Test:** `known_issue_first_run_among_colluders_exits_0_with_video_that_no_honest_relay_has`.
