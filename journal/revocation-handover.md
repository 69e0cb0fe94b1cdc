# Staying live while a revoked key is replaced

## Problem

Revoking the key of a publisher that holds the identity key left its viewers not live for up to 0.8 s ([audit](audit.md), finding 32). P5b has no exception for that.

The wait for the next sequence was only half of the cause. An ordinary interruption of 0.8 s leaves a viewer `live`, because its frozen frame is under 5 s old. After a revocation it could no longer prove that: the revoked key had signed its freshness proof, and a thief can sign any time. Even an immediate new broadcast would have left it without a proof for a round trip to the publisher.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Open the next sequence at once | It runs up to 1 s ahead of the clock. A restart in that second with lost state could sign it again, unless every start waited 1 s longer |
| Sign the current sequence again with the new key | One position is signed twice, and viewers have passed it |
| Change the key within the segment | The log format forbids it, and relays have dropped the segment's first parts |
| Rotate first, then revoke | It needs a new message, and delays every revocation, also a thief's |
| Keep the revoked key's proof for a second | `live` would rest on a key that is known to be stolen |
| Sign the proofs with the identity key | Chosen |

The publisher delegates to the identity key itself, with the highest serial. That is a valid delegation of format version 1, so no message changes, and there is no new secret. The viewer keeps such a proof through a revocation, drops its buffer, and goes on bounding the age of the frame on display. Parts of the new broadcast play at once, but lower the lag only when that broadcast is proven too.

The state is still `revoked` at once if a session key signed the proof, which covers a thief's own broadcast, or if a conflict proof arrives.

## Result

The audit's workload on loopback (real processes, one run, a shared machine) had no P5b violation. 18 viewers went through a handover with no change of state, and 0.8 s passed between their last part of the old key and the first of the new.

## Limits

- The picture still freezes for up to 1 s, and video until the next keyframe.
- Parts in flight at the revocation are saved but never played. Signing their media again would duplicate it for viewers that had received them.
- A viewer that saw only a thief's continuation of the streamer's broadcast, and no conflict proof, reports the thief's frozen frame as `live` for at most 4.8 s more. It plays nothing further of that key.
- The browser player blanks the picture at a flush, so it reports `revoked` as before.

## Postdated frames

A random scenario reported `live` 0.2 s too long on a rival's frame. The viewer bounded a frame's age by the arrival of the newest released header, although a thief can fill the buffer with postdated parts. It now keeps each buffered part's arrival, and dates a part's first frame one part duration before it. The handover stores that instant on the monotonic clock.
