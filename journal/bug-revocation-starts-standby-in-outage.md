# A revocation started a standby while its primary was cut off

- **Found by:** A model tester (operator).
- **Symptom:** `gust key revoke` ran 3 s into a 15 s outage of the primary. The standby started 2 s later, the primary continued
  under a new key, and the two new keys conflicted (4 of 4 runs).
- **Cause:** A start asked for [the other encoder's links](bug-silent-uplink-forks-with-standby.md) only if it held that encoder's
  head. Publishers and relays drop a revoked head.
- **Fix:** A start without a head also asks if the channel has a revocation. It waits for up to 60 s from when the head last
  advanced, or from its own start if it never saw one. Relays do not count the links of revoked keys, so a thief cannot delay it.
- **Rejected:** Asking only while the floor is recent. `--session-key FILE` sets a floor as old as that key.
- **Cost:** On a channel with a revocation and no unrevoked head, two lying homes can delay a start by 60 s. So can the dead links
  of the same machine after a power loss.
- **Not fixed:** A 0.5.0 primary proves no key, so its links do not count. Counting anonymous links would let anyone delay a takeover.
  Its expected failure is `known_issue_link_of_a_publisher_that_proves_no_key_does_not_delay_a_standby`.
- **Test:** `a_standby_waits_for_a_connected_primary_whose_head_is_revoked`. The tester's script passes (one run).
