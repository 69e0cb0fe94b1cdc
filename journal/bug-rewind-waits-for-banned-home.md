# A rewind waited at a publisher's restart for a home that it had banned

- **Found by:** `gust-lab explore`, seed 510371: two homes destroyed, four relays malicious, and a restart of 6 s with a new key.
- **Cause:** [a standby may have run in that time](bug-rewind-ignores-silent-domains.md), so the rewind wanted answers from three homes.
  A banned home counted as one that had yet to answer, although it is never asked again. A fetch does not count it.
- **Fix:** the rewind passes the sequences between two broadcasts on the evidence of a fetch. Stalls fell from 5 to 2 of that
  scenario's 40 seeds (simulated). The reason of those is now `holders_unreachable`: each search downloaded the last fragment
  again, which was taken for a `slow_connection`.
- **Open, with no fix:** in those two, a malicious relay is a third that is silent or says that it is catching up. The viewer then sees
  exactly what it sees if three honest relays restart that alone hold a standby's broadcast. Playing on would skip saved video there.
- **Later:** after [the fix for silent relays](bug-silent-relay-stalls-revoked-range.md) and others, none of the 40 seeds stalled. Why was not
  traced. Scripted relays still show the wait, so the expected failure uses those.
- **Tests:** `rewind_passes_a_restart_with_two_silent_homes_and_a_banned_one`, `rewind_that_waits_after_a_fragment_does_not_blame_its_link`,
  and the expected failures `known_issue_rewind_waits_at_a_publishers_restart_while_three_homes_are_silent` and `…_while_relays_fail`.
