# Two leads on `gust status` and "never published"

A model tester (record) saw each on real processes.

## `gust status --only-relay` said `offline` for a live channel in a partition

Nine real relays in nine domains were split by firewall rules, with the publisher on one side. Twenty pinned queries ran on the other, over 40 s.

| Relays on the query's side | Publisher | Answers |
|---|---|---|
| 1, 4 or 6 | Saves | All exit 1 with "cannot tell" |
| 7 | Streams to two domains, and saves nothing | All `offline` |

The last row has no fix. The client sees exactly what it sees after two relays and the publisher have crashed, where it must answer.
`docs/command-line.md` states that condition.

## "Never published" for signed, unsaved sequences

A publisher that lost its state directory links to the newest header that relays have. Nothing then records what it signed after that, so no client can
tell those sequences from a pause. No saved segment is concerned. The message now says "were never published, or never saved". This was settled by reading.
