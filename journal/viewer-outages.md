# A stalled viewer

## Problem

When every relay paused, each 0.4.0 viewer dropped its connections, dialled others, insisted on every
control link and repeated its challenges on a timer. The network woke to more work than it could do, and
viewers of one channel were scattered over many relays.

## Decisions

| Question | Choice | Why |
|---|---|---|
| What paces a search? | Replies: a relay that owes one is asked nothing | A timer cannot tell a dead relay from a busy network |
| No relay answers | Keep the connections and the push, and dial one relay at a time | The grouping by channel survives, and resuming costs no message |
| One budget or several? | One, with a reserve. Insisting may use it, and requests for skipped parts only half | With no priorities, requests and redials starved the search for 14.5 s in one seed |
| Drop a player's delay after it recovers? | No | The second flush raised recovery from a pause from 2.2 to 4.0 s (simulated) |
| Pipes after an outage | Skip, as players do. Files still fetch everything | A pipe is nearly always a player |
| Where does a stall's reason come from? | Verified records first, then the relays' behaviour | Only the former can be trusted, so a reason never changes the state |

## What remains

The bound on a viewer's messages, 1.5 times the healthy rate plus one join in any 10 s, is missed by the
worst of 400 viewers: 76 to 86 messages against 61 to 68, in `scenarios/resilience` (simulated). Dials stay
within their bound. Up to 60% of those messages show chain ends to every link, for fork detection. A stall
leaves three or four ends, and a search adds links. Showing fewer would weaken that guarantee.
