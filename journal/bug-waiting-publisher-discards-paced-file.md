# A waiting publisher discards the start of a file that is sent at nearly real time

**Found** by a model tester, on real processes. Pipes are no longer discarded. A file that an encoder sends by RTMP, SRT or WHIP still is, with a warning. **This is open.**

A source counts as live once it gains under 100 ms in 1.5 s. The attempt was a tighter tolerance, tried on a model of that rule: 1,000 sources each, 15 s, with exponential jitter.

| Tolerance | Files at 1.05 times taken for live, with 0, 20 and 60 ms of jitter | At 1.02 times, 20 ms | p99 until a live source is recognized, 20 and 60 ms |
|---|---|---|---|
| 100 ms, as now | 100%, 100%, 100% | 100% | 1.65 s, 2.4 s |
| 50 ms | 0%, 4%, 96% | 100% | 1.9 s, 2.95 s |
| 25 ms | 0%, 0%, 27% | 99% | 2.45 s, 2.95 s |

None was taken. Each only moves the limit, and a file at exactly real time has the same bytes and times as live video. The input queue holds 3 s at 20 Mbit/s, and a source that it has
blocked is never recognized, so a slower verdict would make such a standby take over with stale video. A fix needs the user to say which it is, or the discarded input on disk.

**Test:** `known_issue_a_file_at_nearly_real_time_is_taken_for_live_input`.
