# Repair and forks in the archive

## Problem

Five copies must be rebuilt with no publisher while a fifth of the relays acknowledge and discard.

## Choice

Each holder offers its inventory to the others, and the receiver pulls. A coordinator or a ring would send
fewer messages, but one malicious relay in that position stops repair. Pushing would send a segment once per holder;
with pulling, one copy of 100 segments becomes five in exactly 400 transfers (simulated). A sampled audit
replaces the download of a part, which would cost 50 KB per pair of holders and round.

## Wrong guesses

- **Trusting reported progress.** A relay that counted down from a million missing segments counted as a
  copy for ever. The count is now bounded by the offer.
- **A 3 s timeout for offers.** After a CPU-starved run on real processes, relays kept sending seven times
  what storage needed. Slow relays being replaced by substitutes is a likely cause, so the timeout is now
  8 s, and no round waits for a relay that is already silent. The gain was not measured.
- **Choosing a fork's branch by hash.** About 5% of simulated fault scenarios returned a thief's branch.
  Counting holders does not help, because repair copies both branches. Listings now mark repaired copies,
  and only the others vote. That left 4 of 400 scenarios, all with a thief who held the streamer's own key.
  In one, more relays listed the thief's branch than the streamer's. A client cannot decide that case, so it
  warns, and `--rival` selects the other branch.
- **Waiting for every download of a revoked segment.** A dripping holder delayed a simulated fetch to 11.5 s
  although the segment had arrived after 1.3 s. Only downloads that could improve the result are awaited.

A fetch stopped at the first complete segment that the homes supplied. In random seed 150 that was a thief's: three homes had acknowledged the saved branch and discarded it, and only substitutes held it. A fetch of a compromised channel now always searches widely.

## Result (simulated)

`scenarios/storage-loss.toml` passes with seeds 1 to 3. The share of saved segments that a fetch did not
return was 0.124%, 0 and 0.124%. In the case that was examined, honest holders were running, but all five
bootstrap relays of the client were down or malicious.

## Fetching through one relay

A client restricted to a relay that did not hold the channel could not fetch or rewind. The relay could
merge listings and choose holders itself, but that repeats the client's handling of malicious relays and forks. It
forwards requests to holders that the client names instead, at the cost of one connection per holder.

## Copies that serve nobody

`storage-loss.toml` with seed 21 lost two saved segments. After two disks were lost, repair chose two substitutes that keep
data, pass audits and serve nothing. With a malicious home they were three of the five copies, and the other two were
lost 33 s later. A sixth, honest relay had asked a malicious one for those segments. Its job for an honest holder had
skipped them as already requested, and the next offer came too late.

A job now keeps such segments until the other download ends. A holder also downloads the audited segment from each copy,
but only on a channel whose round has passed over a relay: testing one copy in every round would add half a stream
to every channel (calculated). Seeds 4 and 21 to 23 pass.

Replacing every relay that failed the download raised the overhead of `raid.toml` from 1.08 to 1.20 (commit 20c0242).
Two such relays now still count, since three true copies outlast two crashes, and the overhead is 1.08 again.
