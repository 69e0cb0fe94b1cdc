# Segment indexes on holders

## Problem

A reader can rely on an index only if it outlasts the same losses as the video. [docs/broadcasts.md](../docs/broadcasts.md#on-holders) is the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does an index travel? | Its own messages, files and repair; or a third kind of `Statement` | A statement. Storage, inventories, listings and manifests then need no new path, and earlier stores have no such tag |
| What bounds a key's indexes? | Two per segment and delegation, as first specified; or bytes per 64 sequences | Bytes, as for vouches. A count of retained indexes bounds no disk: the files are append-only, and a thief can replace its own index for ever with one that counts a further segment. So a replaced index stays charged to the one that replaced it |
| One limit for all statements? | | No. An index and a vouch for each segment would fill the limit of vouches, and a refused vouch stops a save |
| Where does a batch end? | After any 64 segments; or at a multiple of 64 | At a multiple, so that it lies in one inventory block and covers the single indexes there |
| An index with each segment of the identity key | Beside the vouch; or only once vouches are gone | Only then. Beside the vouch it doubled an idle publisher's statements, 605 a minute against 300, and added a failover to the test of five withholding homes on a narrow uplink (simulated). Written first, it could also put a second fsync before the save |
| An index with each segment of a backlog | One each; or one for the batch | One for the batch. A relay admits 100 statements a second from a client |
| Retries | Until acknowledged, like seals; or none | None. Later indexes repeat the progress, a batch repeats the hashes, and repair copies both, so an exit waits for nothing new |

## A wrong guess

We expected a batch's index to cover those of its blocks, so that all inventories converge. A block is signed up to 20 s after the batch and has more
progress, so a holder of shards keeps both, and its digest differs from the homes' for ever. Four such holders then listed every block from every home in every round.
A block's own vouch gives such a holder a further statement too.

A relay now remembers that a source's digest brought nothing new, as it did for blocks without segments.

| Index bytes in repair's listings, per segment of a 640-second show on 30 relays (simulated) | Before | After |
|---|---|---|
| Identity key | 41,927 | 891 |
| Exported key | 38,482 | 922 |
