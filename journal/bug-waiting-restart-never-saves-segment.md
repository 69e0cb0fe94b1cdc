# A restart that waited for its standby never saved its last segment

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** After an ordinary failover, a fetch omitted that segment as partial.
- **Cause:** The [check before a seal](bug-restored-state-truncates-saved-segment.md) waited for the start checks, which do not
  end while another encoder is live.
- **Fix:** It needs only a confirmed storage order and the homes' listings.
- **Cost:** None.
- **Test:** `a_restart_saves_its_open_segment_while_it_waits_for_another_encoder`.
