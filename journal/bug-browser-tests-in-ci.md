# Two browser tests failed now and then in CI

- **Found by:** CI.
- **Symptom:** "opens an ended show with its timeline and a replay" failed in Firefox, and "returns to the live edge
  after a pause" failed in Chromium with "no notice".
- **Cause of the first:** Seven browsers on three cores repeated it, at the same assertion. It expected 6 s of video to
  span six sequences. The encoder had connected 1.02 s before the broadcast's first sequence, and video that waits
  shares that sequence, so the show spanned five. The timeline was the publisher's own range.
- **Cause of the second:** It read a notice that lasts 5 s after a wait with no such bound. It now reads a record of
  the notices, and has not failed since.
- **Fix:** The timeline must equal the first and the last sequence that the publisher prints.
- **Attempts:** The first guess was a slow decoder. That showed [a real bug](bug-player-ends-replay-early.md), which
  fails a later assertion.
