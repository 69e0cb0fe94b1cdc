# A pinned status query says `not_live_yet` just after all relays restart

- **Found by:** a model tester of the final fault record.
- **Symptom:** All relays restart while the publisher is paused. In the first seconds, `gust status --only-relay` exits 0 with `not_live_yet` and no head for a channel with saved video (3 of 9 restarts). Unpinned queries say `streamer_offline`.
- **Cause** (likely): A relay that is no home sends `Subscribed` without a head before an upstream has answered (`send_acceptance`). After `OFFLINE_TIMEOUT`, 2 s, the viewer's diagnosis takes the absence of headers as `NotLiveYet`.
- **Fix:** None was tried, since the bug was found after the last merge.
- **Test:** `known_issue_relay_without_an_upstream_accepts_a_viewer_without_the_saved_head` in gust-swarm, an expected failure. It shows the relay's half only, and a partition of 3 s replaces the restart. In its control the homes are reachable, and the head arrives.
