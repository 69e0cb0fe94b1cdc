# Seals and vouches

## Problem

Three faults of 0.4.0, all found on real processes:

- Revoking any key, even an unused one, voided every earlier segment, because a floor revokes all older keys.
- After a fork and its revocation, a plain fetch exited 3 for 80 segments, and `--majority` returned the rival's branch for 79 of them.
- In a partition a fetch could return the start of a saved segment.

The fetcher had six rules that inferred "saved" from unsigned listings and from silence
([fragments.md](fragments.md), [forked-fetch.md](forked-fetch.md)). `Endorse` meant both "store this revoked
segment" and "the segment ends here", and was signed after the receipts.

## Where a segment ends

A relay now signs a receipt only if it holds the last part or a durable seal. Every honest acker of a saved
segment can therefore prove its end, and the fetcher needs no other evidence. The seal keeps the endorsement's
bytes and tag, so those of 0.4.0 still count.

| Question | Choice | Rejected |
|---|---|---|
| A partial segment in a plain fetch | Omitted and named; `--all-branches` keeps it | Including it with a warning. Three colluders and two crashes would then yield a prefix of a saved segment with exit code 0 |
| Parts beyond a seal | Dropped, unless an unrevoked key completed the segment | Returning the longer chain, whose extra parts may be a thief's |
| A spool file that lost its end | Uploaded once, never sealed, never called saved | Sealing it, which could shorten a saved segment |
| One silent home after a broadcast with no end marker | No longer fails the fetch. Three unreachable domains still do, since they could hold a saved segment | The old rule failed every fetch of a crashed show while one home was down |

The cost: if a publisher dies and never returns, its last second is not fetched by default.

## Whose segments they are

| Option | Result |
|---|---|
| The revocation names the last good header | Not built. A rewind would have to walk every header back from there: 36,000 for two hours (calculated). It also makes the revocation wait for the encoder's machine |
| Vouch only when a revocation arrives | Not built alone. The usual revocation comes from another machine, or after the publisher has stopped, and recordings would never contain a vouch |
| One vouch per segment | Not built. About 500 bytes of relay memory for each segment, five times its index entry (calculated) |
| The identity key vouches for 16 segments at a time, as the broadcast goes | Chosen. About 52 bytes a segment, 0.02% of a 2 Mbit/s stream, and one signature check in 80 (calculated). Any segment is checked with one record |

An exported key cannot vouch for itself, so its publisher keeps a journal of hashes. The next key that publishes from the
same state directory vouches from it. `gust key revoke` does so only for entries that the identity key's publisher wrote:
an exported key is often revoked because its machine was compromised, and the identity key's vouch cannot be withdrawn.

A vouch decides a fork only if its key is newer than every branch's, or a thief would vouch with the stolen key. It is also signed proof that a
segment exists. A fetch that finds only the thief's branch of a vouched sequence now reports the dispute, which closes the open case of
[fragments.md](fragments.md) for publishers with the identity key.

A vouch also replaces the endorsement's second meaning: a relay accepts the upload of a revoked key's segment only with one.

A plain fetch used to save revoked segments with a warning and exit 0. It now omits them, since they may be a thief's.

## Repair of statements

Sending them with each offer, as 0.4.0 did for endorsements, would be 400 KB per channel and link for two hours of vouches
(calculated). Each inventory block now has a digest of its statements, and a difference causes one listing.

## Result

Deleted: successor inference, silent-domain counting for fragments, votes, `repaired_indices`, the forward trace, and `--majority`,
`--rival` and `--rival-of`. `cargo test -p gust --test cli history::` shows on real processes that the streamer's video rewinds, fetches and
verifies after both kinds of revocation and after a fork, that a thief's does not, and that the files of 0.4.0 open.
