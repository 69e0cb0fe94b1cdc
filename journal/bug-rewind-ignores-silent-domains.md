# A rewind omitted a show whose holders were silent

- **Found by:** two model testers (clients, record), on real processes.
- **Symptom:** exit 0 at the earlier show's end marker, or a `restart` gap over the saved show.
- **Cause:** a rewind trusted an end marker and a backlink without the quorum that a fetch needs.
- **Fix:** once it has played something, it needs a conclusive search for both, and says `holders_unreachable`
  meanwhile.
- **Cost:** with three silent domains a rewind waits up to 5 minutes at the end of each show.
- **Test:** `rewind_waits_for_silent_relays_that_may_hold_a_further_show`.
- **Follow-up:** in 1 of 250 simulated scenarios, seed 300095, this rule stalled a rewind at a publisher's restart of 5 s, behind
  two destroyed and three colluding relays. An interruption of under 10 s without an end marker is passed again, since no standby
  starts that soon. Test: `rewind_passes_a_quick_restart_although_three_relays_are_silent`.
- **Second follow-up:** a model reviewer doubted that, rightly: a standby starts after 5 s of silence. The rewind now uses the
  fetch's rule: a link, and the same key or at most 4 s. That seed's rewind waits again. Test:
  `rewind_passes_a_restart_with_three_silent_relays_only_if_no_standby_can_have_run`.
