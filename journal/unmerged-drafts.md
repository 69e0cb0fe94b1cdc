# Drafts and leads without an outcome

Each draft is in the history, and the next commit removes it.

| Commit | Content | Why it is removed |
|---|---|---|
| 6e5d915 | Reserve links: isolated viewers fell from 3 to 1 over 12 unseen seeds (simulated) | `step_down_in_quality_waits_for_a_keyframe` got 99.970%, through [hedges on a shrunk link](bug-partition-isolates-viewers.md) |

A model tester of fetch found that a default fetch exits 1 if all five holders of a show block the channel and the next show starts about 1 s
later elsewhere (4 of 4 runs; it passes with 20 s between them). The likely cause is bda5d4b, since which blocking relays list their segments.

## Leads of model testers, seen once or only read

- A fetch says "never published" of signed, unsaved sequences after the publisher lost its state directory.
- `gust status --only-relay` said `offline` for a live channel in a partition.
