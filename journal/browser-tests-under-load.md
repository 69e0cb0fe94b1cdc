# The browser suite under load

CI gives each browser test three cores. These full runs had four cores in all, on a busy machine.

| Tests at once | Failures | Outcome |
|---|---|---|
| 5 | None. Two tests lacked a helper file in the copy that was run | |
| 7 | Three HLS tests | [Fixed in the product](bug-raid-refused-after-the-encoder-stops.md) |
| 7 | "switches from the quality menu, in order": after `audio`, `auto` played no video for 60 s | Cause not found |

The last did not repeat in 71 such switches on real processes, with five and ten browsers at once: video returned after 1.6 to 7.2 s.
In the viewer's state machine, 27 patterns of jitter delayed it by at most 6 s after the jitter ended. A step up needs a period without a
queue of 180 ms and without a relay's refusal, and each failure doubles that period up to 32 s. A lasting overload could thus keep a
viewer on audio, but that was not shown. A model tester saw the same once, with a pipe and an overloaded encoder.
