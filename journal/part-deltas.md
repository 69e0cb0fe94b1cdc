# Part deltas

**Problem.** A header with its delegation takes about 450 bytes. At 30 parts a second that is 108 kbit/s: 5% of a 2 Mbit/s stream, and over a quarter of a 400 kbit/s one.
Sizes here are calculated from the encodings, and checked by tests.

| Option | Bytes a part | Outcome |
|---|---|---|
| Omit what a lone part repeats: the second channel ID, the delegation's hash, the payload's hash | 355 | Stateless, but gains a fifth |
| A new, smaller signed header | About 200 | Every stored segment, clip and proof would have two formats |
| A delta message that the feed chooses for each subscriber | 75 | Send queues drop and cancel parts after the feed has chosen, and every state machine would need the new message |
| **A delta that the connection chooses when it writes** | 75, in a frame of 81 | Chosen |

The delta depends only on its part, and names the predecessor by four bytes of its hash. A relay therefore encodes it once for all subscribers, and
encodes the whole frame only if some connection lacks the predecessor. The signed format and all state machines are unchanged. The reader shares the predecessor's delegation, so it no longer decodes and hashes one for each part.

The first part of a segment is always whole, which costs 3 kbit/s and keeps key changes out of the format.

Stored segments use the same delta, with the payload's hash (109 bytes), so that a read hashes nothing. Their files have version 2: an older release would otherwise take the
records for corrupt, instead of refusing to start.

## Left whole

- Recordings and spools. A recording's entries stay self-contained, at 4% of a 2 Mbit/s stream.
- Shards, whose manifests sign the old encoding of a block.
- Archive transfers, where several segments interleave on one connection.
- The MP4 boxes of a fragment, about 200 bytes. They are now the larger share: 48 of the 80 kbit/s that a viewer receives beyond the media at 30 parts a second. Omitting default
  fields would save about 25 bytes; more needs another payload format.
