# Which network a signature counts for

## Problem

One identity streaming to two networks has two valid headers for each position. A stock viewer with a link
that named both networks marked the channel compromised on both. Separately, replacing a leaked authority key
left its grants and denials in force, and a new relay banned every neighbour that offered them.

## The network ID

| Option | Verdict |
|---|---|
| The current authority key | Every delegation and spool would die with a change of key |
| A random ID | Makes every link longer, and files of 0.4.0 have none |
| **The first authority key, kept in `id` when the key changes** | Chosen. A link names it only after such a change |

The delegation carries it, not the header: it is one check for all session records, and costs 35 bytes in each part.
A proof counts on a network if both of its keys are valid there. Revocations and unbound keys count everywhere.

## Replacing the authority

At start a relay leaves out the records of authorities that are not listed. It does not delete them, so a typo in
`network.toml` loses nothing.

That alone was not enough. Channels lose their grants, and a relay with an empty disk refuses the floors of
ungranted channels, so its digest would never match and it would pull them every second. Accepting floors without
a grant would let anyone fill every relay. Such floors now stay on disk and out of the digest, and return in the same
call as the new grant. A grant has a serial, so that a new key's grant replaces the old one while both keys are
listed, and a record of an unlisted authority is refused without a ban.
