# A late viewer drops or repeats video (open)

A model tester of the viewer fixes showed each on real processes. No fix has been tried.

| Trigger | Result | Expected failure in `tests/known_issues` |
|---|---|---|
| `gust watch --hls --output` catches up after its outage | The HLS player loses 15 s without a gap | `hls-with-file-drops-backlog.py` |
| A viewer follows a raid and its return raid late | Up to 11 s of the first channel play twice | `late-return-raid-replays-video.py` |
| `gust watch --hls` follows a raid after its outage | The HLS player skips repeatedly without a gap | None |
