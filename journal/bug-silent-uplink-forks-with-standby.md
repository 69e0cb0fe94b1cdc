# A standby forked a primary whose uplink went down for 5 s

- **Found by:** The model that fixed [slow uplinks](bug-slow-uplink-forks-with-standby.md), which left this case open.
- **Symptom:** The primary's link dropped every packet for 8 to 50 s, in one or both directions. In 6 of 6 runs on real
  processes the standby signed after 5.1 s, and the channel was marked compromised.
- **Cause:** A standby ignored the open links of a primary that it had seen on time, to take over quickly after a power loss.
- **Fix:** That exception is deleted. Any start waits while two homes report a link, until the head is 60 s old. None of the
  same six runs forks.
- **Races that the wait opened:** The homes count a waiting encoder's link until it claims, and the oldest claimant then waits
  5 s for a reconnection. A later claimant's turn of 4 s could end at the same moment. It now adds those 5 s, and waits for
  other links even if the head is its own. With that alone, a resumed primary and its standby both started 14 s after the
  resumption: the standby had withdrawn and repeated its claim, so each remembered being second. A turn that restarts now
  uses the present index.
- **Cost (real processes):** A takeover after a power loss or freeze takes 60 s instead of 5 s. After a kill it takes 5 s with
  one standby and 10 s with two. A primary that resumes from a pause of over 5 s beside a standby can need another 12 s.
- **No fix for the rest:** After 60 s the relays close the connections, and nothing tells the outage from a crash. The standby
  would have to wait for ever, or the primary stop signing into its spool.
- **Tests:** `a_standby_waits_for_a_connected_primary_whose_uplink_suddenly_delivers_nothing`,
  `a_later_claim_waits_longer_than_a_standby_that_awaits_a_reconnection` and
  `a_resumed_primary_precedes_a_standby_that_withdraws_and_repeats_its_claim`.
