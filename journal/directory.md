# The directory

## Problem

Nothing listed live channels. `gust status` takes one channel, and 2.1 s if it is offline: 17 process-hours for a pass over 30,000.
Every relay already holds every broadcast record, but an open record does not say that its publisher is alive, and the flood has no room for heartbeats.
[docs/directory.md](../docs/directory.md) is the result.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where a show asks to be listed | A channel attribute, like the title; or the broadcast record | The record. An attribute outlives its show, so it would list the next, unlisted one until its replacement arrived |
| Name and title | In the record; or in the profile | The profile. `gust profile` then needs no connection to the encoder, and a change costs one attribute |
| Listing and following | Pages by channel, and a separate feed or digests of ranges; or pages in the order of the latest change | The latter: one query, two maps on the relay, and no work for a poll that finds nothing |
| What a page holds | Whole records, 165 MB from five relays at the target; or IDs and digests, with the records fetched once | IDs and digests: 6 MB and 33 MB (calculated). Each source fetches what it announced and the directory lacks, so a liar stalls only itself |
| Evidence of life | A freshness proof for each channel; the homes' word; or a signed header | A header. Publishers already check their clocks against relays, so its sequence is a time. A proof would cost every publisher a signature for every directory |
| Evidence of revocation | From the sources; or from the homes | Both. A stolen key's record, which honest relays refuse, comes only from a colluding source, and the honest sources have no reason to mention the channel |
| Evidence of denial | Signed; or a majority of the first 20 ranks | The majority. A missing grant cannot be signed, and a liar could replay a denial that was lifted |
| Thumbnails | A signed keyframe that the page decodes; or a JPEG file | JPEG. A keyframe needs no ffmpeg and no new record, but is five times as large, and a link preview cannot use it |
| Their route | Flooded; or left with the homes | The homes, for as long as the publisher's link is open. That needs no timer, and bounds the memory by the live channels |
| The page's verifier | A second one in JavaScript; or the player's | The player's. The page loads it anyway, to play in place |

## Cost

With 30,000 channels on 6,000 scripted relays, a release build on an idle machine starts in 25 to 28 s, against a goal of 30. A debug build on an overloaded machine took 45 s.
The start downloads 122 MB, so a link of under 35 Mbit/s misses the goal whatever the processor, and the surveys then take 21 Mbit/s for as long as the directory runs.
Relays that lie or fail, and shows that start and end meanwhile, are not in that benchmark.

## What the tests found

- The first page left out withdrawn channels. A colluding source then offered the open version of an ended show's record, a colluding home its last header, and the honest
  homes had dropped the end marker after 10 s. `gust list` showed the show for 50 s. Pages now name a withdrawn channel for two minutes, which also removed a parameter.
- A list was complete once three of five sources had answered and nothing new had come for 2 s. Three liars answered at once, while the two honest ones were silent and had yet
  to be replaced, and the list was empty. It now needs five complete sources, or to have tried every relay, or 12 s without progress.
- A publisher whose profile equalled the network's signed none, and compared again at each segment. It would have undone `gust profile` a second later.
