# Drafts and leads without an outcome

Each draft is in the history, and the next commit removes it.

| Commit | Content | Why it is removed |
|---|---|---|
| 6e5d915 | Reserve links: isolated viewers fell from 3 to 1 over 12 unseen seeds (simulated) | `step_down_in_quality_waits_for_a_keyframe` got 99.970%, through [hedges on a shrunk link](bug-partition-isolates-viewers.md) |

## Leads of model testers, seen once or only read

- Two pinned fetches exited 1 as busy after 21 and 30 s, possibly because a refused connection does not mark the holders behind it. An isolated attempt passed.
