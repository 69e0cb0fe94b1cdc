# Restarting a publisher without reusing a position

## Problem

Two different headers at one position mark a channel compromised. An encoder is killed, loses its state, is restored from a backup or has its clock stepped, and must still come back within seconds.

## Options

| Option | Result |
|---|---|
| Wait out the viewers' clock tolerance when state is missing | Not built: every first start would take 60 s |
| Reserve sequences on disk before signing them | Not built: it puts an fsync on the live path, and a restored backup defeats it |
| Check the clock against relays to 0.5 s, and wait that out on every start | Chosen |

With the third option the clock alone keeps positions unique. The high-water mark and the homes' head remain as independent safeguards, so signing never waits for the disk.

Time from process start to the first signed part, real processes, 10 relays on loopback, shared machine, 20 runs each:

| Start | Minimum | Median | Maximum |
|---|---|---|---|
| Fresh channel | 633 ms | 1,036 ms | 1,452 ms |
| At once after `kill -9` | 909 ms | 1,291 ms | 1,640 ms |
| The same with the state deleted | 2,095 ms | 2,116 ms | 2,205 ms |

The last case cannot tell its own dead run from a live encoder, so it watches the head for 2 s.

A seeded test runs 300 random combinations of a kill, lost or stale state, emptied homes and clock offsets of up to a day. With the clock wait removed, it reuses a sequence.

## Wrong guess

The first version required a majority of relays to agree within 0.5 s. Random simulated scenarios with every clock off by up to 1 s found no majority, and the publisher never started. The window is now four times the relays' median deviation, between 0.5 s and 60 s. The wait does not grow with it, so on a network with scattered clocks only the other two safeguards are reliable.

## Revocation and suspend start a new broadcast

After a revocation, relays drop the parts that the next header would link to, and no valid key can close the open segment. After a suspend, dense sequences would have to be signed for the whole absence, over any that another encoder used meanwhile. A new broadcast avoids both. A forward clock step looks like a suspend from inside the process, so it costs a restart too.
