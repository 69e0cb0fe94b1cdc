# The lab counted a connected viewer as isolated

- **Found by:** A model, while fixing other bugs: seed 3717 of the random fault scenarios began to fail.
- **Symptom:** `isolated_viewer_share` was exceeded by one viewer, whose trace showed seven working connections
  throughout.
- **Cause:** A rewind opens a second connection to some control relays. When it ended, the checker took each closure for
  that of the viewer's only connection to that relay.
- **Fix:** The lab records a closure only for the last connection to a relay. Such viewers are now also held to the
  deadlines for proofs and revocations, from which they were excused.
- **Cost:** None.
- **Test:** `simulator::random_fault_scenarios_have_no_violation`.
