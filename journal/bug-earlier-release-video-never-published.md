# Video of a release without records was called unpublished

- **Found by:** a model tester, on real processes, during an upgrade from 5733399f.
- **Symptom:** with its five holders silent, a fetch over it exited 0.
- **Cause:** a read quorum without a record counted as proof, but that release signed none.

| Rule before a channel's first record | Result |
|---|---|
| All but two homes must answer | 5.8% of such reads exit 4 with a fifth of the relays absent (calculated) |
| The same, only before most relays' start | `rewind_passes_a_publishers_restart_while_three_homes_are_silent` waited 40 s and exited 4 |
| **Two homes must answer, only before most relays' start** | Chosen. That release repaired to all five homes, so one honest answer shows the video |

- **Test:** `fetch_exits_4_without_video_of_an_earlier_release_whose_holders_are_silent`.
- **Cost:** with a fifth absent, 0.7% of the reads that begin before both the first record and most relays' start exit 4 (calculated).
- **Not covered:** video that an old relay stores after most others have been upgraded. New relays cannot see that publisher at all.
