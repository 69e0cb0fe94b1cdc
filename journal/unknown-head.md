# "Unknown" is a value of a relay's head

## Problem

A second encoder that reached three relays of a connected network signed beside a live primary: 9 of 16 did (real processes,
32 relays, `tests/regressions/standby-on-late-ranks-forks-live-primary.py`). `Accepted { head: None }` meant both "offline" and
"I have not looked". A relay that is no home subscribed only after its publisher had delivered a header, and three such answers
were a quorum. A relay with stored copies of an earlier show answered with that show's end, which was as misleading.
`Subscribed` had the same gap, so a relay without an upstream made `gust status` say `not_live_yet`.

## Options

| Option | Result |
|---|---|
| Subscribe for any publisher, and count only homes towards the quorum | 0 of 48 standbys signed (real processes, an earlier trial). The start still rests on the publisher's 1.5 s timeout, however slow the relay's search is |
| Start only with answers of homes | Not built. A streamer whose homes are gone or beyond a partition could not start |
| **`Head::{Unknown, NoBroadcast, Known}`, and `Unknown` never counts** | Chosen. 0 of 48 signed (real processes, three runs) |

Only a repeated `Publish` makes a relay subscribe. A live publisher's substitute must get its first header from the
publisher, or it does not save.

A relay that reaches no home for 3 s stands in for them, since an encoder on its side of a partition has moved to the same
substitutes. That is the one remaining inference: encoders on both sides of a partition still fork.

A first version counted three informed substitutes as a quorum. Three colluders then started a standby before a fourth,
honest relay had accepted. Now only homes end the wait early.

## Cost

Time from launch to the first signed part (simulated, `gust-testnet`, 25 relays, one seed):

| Homes | Before | After |
|---|---|---|
| All answer | 1.5 s | 1.5 s |
| 1, 3 or 5 gone | 1.5 s | 1.75, 3.6, 4.7 s |
| 2, 4 or 5 always answer `Unknown` | 1.5 s | 1.8, 7.3, 10.8 s |

On real processes with all five homes gone, a model tester measured 9.5 to 12.9 s instead: the substitutes refused one
another, and any refusal counted as a busy home, which gets 10 s. Only a home's refusal counts now: 3.4, 4.6 and 4.6 s. A standby on late ranks still
did not fork a primary whose first 5 or 20 ranks were gone (three runs).

## Limits

- A standby forks if every relay that it has reached within 1.5 s lies.
- Only a relay that the primary is connected to can report its link. A standby on other relays takes over after 5 s of silence.
- Homes that a partition separates from the primary and its relays answer `NoBroadcast`, and a standby that reaches them forks.
  The open broadcast record names the primary's relays, and a start does not read it yet.
