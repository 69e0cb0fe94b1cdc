# Renditions under one chain of headers

## Problem

A viewer on a 1.5 Mbit/s link got no frame of a 6 Mbit/s stream in 52 s. A relay cannot sign, so the
streamer must supply every quality, and every promise must hold across a switch.

## Options

| | A chain for each rendition | **One chain, one slice for each rendition** |
|---|---|---|
| Order across a switch | Each segment commits to every rendition's previous one; a second continuity rule | The existing backlink |
| Conflict | A second rule: different commitments for one sequence | The existing rule |
| Keyed by rendition | Feeds, spools, segments, seals, vouches, receipts, shards, checkpoints | A subscription's set, and nothing else |
| Signatures | One for each rendition and part | One for each part |
| "Every rendition is saved" | Several saves that can disagree | One receipt covers all |
| Cost | | 35 header bytes for each rendition. Every viewer receives as many headers as the whole bundle needs: about 20 a second at 10 Mbit/s, or 100 kbit/s. A part waits for its slowest rendition |

Only the second was built: the first was rejected on the table above. Its costs are calculated.

A rendition has its own keyframe flag, so a low quality can have more keyframes than the source. A
viewer whose link collapses then waits less for a point at which to switch down.

`verify_part` still demands every rendition, and only live delivery calls `verify_partial_part`. A
subset therefore cannot be stored by mistake.
