# A rewind waited 5 minutes after a saved fragment if it missed the final backlog notice

- **Found by:** a model tester (clients), on real processes. The backlog notices caused it: 0.5.0 passes.
- **Symptom:** a restarted publisher announced its last fragment, saved everything and exited during an outage of the viewer. That stalled as `delayed`.
- **Cause:** after the end, only the final, empty notice outdates the last one, and relays keep it for 10 s. The viewer counted the
  fragment's sequence as part of the hole after it.
- **Fix:** it does not if the fragment is sealed. A stale notice then matters only for a segment that is really absent.
- **Rejected:** trusting the next broadcast's link. A standby links to what the relays had, while the primary may still upload more.
- **Test:** `last_notice_does_not_hold_a_rewind_after_a_fragment_that_is_sealed`.
