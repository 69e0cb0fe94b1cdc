# During a change of authority both sides had a quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** five of twelve relays had restarted with the new files, and confirmed a list without a show that the other seven had registered.
- **Cause:** a relay dropped the old roster and ignored its marker, so the first to restart were all the members that it knew.
- **Fix:** it keeps the marker's count, and is in a minority until over half as many relays have ranks, or for 48 leases.
- **Test:** `relay_has_no_quorum_until_over_half_have_followed_a_change_of_authority`.
- **Cost:** reads with the new file exit 4 until then. If a thief certified as many relays as there were, operators must delete their markers.
