# A failover on a slow link started further hedges

- **Found by:** the simulated test `viewers_stay_live_on_links_of_one_and_a_half_times_the_rate`, after unrelated
  changes of timing.
- **Symptom:** One viewer lost 3.8 s after its source and standby failed. The scenario failed for about one seed in
  six, in 0.5.0 too.
- **Cause:** The duplicates of a push that lost a race filled the viewer's link, but did not count as load on it.
  The winner then seemed overdue.
- **Fix:** Requested duplicates count. On 360 simulated seeds that were not used to choose it, failures fell from 56
  to 32 (measured without the condition that the push has a start). The rest remain: a relay that has just attached
  sends its newest keyframe first, and several relays then fill the hole.
- **Attempts:** Cancelling a skipped range at once gave 42 of 360, but more short outages. Cancelling overdue pushes
  at each hedge was worse (32 of 120 against 18). Fewer hedges and longer deadlines changed only which seeds fail.
- **Test:** `requested_duplicates_that_fill_the_link_cause_no_hedge`.
