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

## Several relays filled one hole

- **Cause:** A relay that has just attached sends its newest keyframe first and the backlog after it. The scheduler took
  that backlog for unrequested, so it ended no race, and two other relays sent the same parts.
- **Fix:** A skipped part that arrives makes the rest of the hole a request of that peer, which cancels the others. On 120
  simulated seeds that were not used to choose it, failures fell from 13 to 7.
- **Attempt:** A new feed that starts at its first subscriber's position gained nothing (13 of 120 against 10).
  The traces still showed the newest keyframe first.
- **Remains:** After the loss of both source and standby, the first part takes over 2 s. Parts that are already in flight
  then use up the rest of the 4.8 s. A change of timing therefore fails one of the test's four seeds about one time in five.
- **Test:** `a_push_that_fills_its_hole_cancels_the_request_for_it`.
