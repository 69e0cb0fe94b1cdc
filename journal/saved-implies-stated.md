# A save implies a statement

## Problem

Readers decide by records and indexes, but a receipt counted without either. The identity key's last 64 hashes were only in vouches, and the first record
came a second after the first part, so a show that was killed after its first `saved` could have no record. Only receipts from the first 20 ranks counted, because readers
searched no further: a channel whose first ranks had left saved nothing.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where does a holder keep the record? | As a fourth kind of statement beside the video; or in the flood's ledger, past its limits | The ledger. It has the lifetime, the durability and the read path already. A statement is listed at one sequence, and would expire an hour before the segments that it names |
| Must that version name the holder? | Only for late ranks; or always | Always. Ranks change, and one rule removed the notion of a searched rank from the publisher |
| What does a new holder cost? | A registration round for each version; or one in 10 s | One in 10 s. The holder floods the version at once. A round dials 20 relays, for every channel of a failed relay together |
| A backlog of an earlier run, without a read quorum | Wait for it; or sign a version from the state directory | Sign. Waiting would stop saves in a minority. A restored backup then signs later and knows less, so a record with nothing pending now outranks a later one |
| An expired exported key | Never saved; or saved without an index | Without. Relays refuse its index, and the parts verify by themselves |
| Stating abandoned and pending segments | With the next live segment; or in an index without hashes at the changed sequence | The latter, since a reader lists only the range that it needs. At most 16 a batch: unbounded, they could fill the 64 KiB that the required indexes need |
| What does `gust key vouch` countersign? | The revoked records on relays; or the journal's | The journal's. A thief can sign a record with another nonce, and the identity key's copy would fork the show for good |
| Indexes from `gust key vouch` | | None. Journals of earlier releases and recordings name no progress, so vouches must stay, and readers count them as hashes |

## Restarts

A restart reported every unreadable file as abandoned, although saved segments stay in the spool unsynced until they have shards. It now asks the homes first.
`FalseAbandonment` was a frequent class of the model test, and occurred on 2 of 400 seeds afterwards. One was the last save, whose holders were beyond a partition. So a segment
whose hash is stated is now downloaded and saved again.

The close waited for a read quorum and for the run's own start. On 2 of 600 seeds a second crash came first, and the broadcast stayed open for good, since the mark had moved on.
The quorum's records count too few segments to expose a backup, which only the holders' indexes do, so the close now waits for neither, and the publisher's read round is gone.
A crash loop can still outrun the holders' answers, so a new broadcast first counts the earlier one up to its mark, which any later run can then close.

A wrong guess: parts that were sent but not spooled could be taken back from relays, since the session keys of a run with the identity key are never written. The lab's thief has such a key,
continued the broadcast, and the restart's index vouched for its parts: 3 violations of P1 in the random fault scenarios. Only a hash from the journal or an own index is safe.
A segment that a kill cut between its upload and its write is therefore reported as abandoned.

## Scripted tests with wide storage

23 of the scripted publisher tests fail with `uses_wide_storage`. None was a bug:

| Count | Cause |
|---|---|
| 15 | Scripted relays neither store shards nor fetch recent segments after `Follow`, so the publisher uploads spare copies and keeps files |
| 5 | They count links, messages, bytes or time for five copies, and 20 relays need seven |
| 3 | Withholding homes also starve the further copies, whose uploads then shift the timing |

On real relays (simulated, 20 and 30 of them), a healthy stream is uploaded once, and five withholding homes are bypassed in 2.5 to 3 s with or without wide storage. The spare copies of the
withheld segments then take a quarter of the bitrate for over a minute.
