# Choosing a rendition

## Problem

A live stream arrives at its own rate, so its throughput says nothing about spare capacity. A player
has well under a second of buffer, so buffer-based rules react too late. Figures are simulated.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Join | At a low rendition | The manifest is not known yet, and any link carries it |
| Step up | Download a higher rendition beside the playing one, and switch at its keyframe | A failed attempt costs no gap |
| Step down | At once, when delay grows and the measured rate lacks headroom | Waiting for a keyframe at the old rate takes seconds on a link that has shrunk |
| Two relays miss a deadline | Step down, unless they answered promptly; then after a third | Always waiting for a third raised the time not live in `renditions.toml` from 0.087% to 0.123%. Never waiting let two withholding relays force a gap |
| A relay advises a step down | At a keyframe, if it is the source and delivers. Otherwise only after a stall | Advice in place of parts is a refusal by that relay |
| Which manifest describes a part? | The one that its own header names | Taking the newest to arrive released earlier parts with their slice framing, in 6 of 100 generated scenarios |

## What remains

Stepping up is cautious. In `renditions.toml`, whose raid exceeds the network's capacity, a sixth of the
parts play in the highest rendition, although 60% of the viewers have a link for it. Every seed has a gap
when the links shrink.
