# During a change of authority, a fetch omitted what the other relays saved

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** with only the bootstrap relays restarted, a fetch returned 5 of 29 saved segments with exit 0, and a live channel was `offline`.
- **Cause:** a restarted relay drops the old roster, so its storage order had no silent holder.
- **Fix:** in its first run under the new authority, a relay's listings point to the channel's former first ranks that have neither
  joined nor been denied. A client counts those as silent if over a third of the listings agree.
- **Rejected:** keeping them across restarts. A thief can certify any number of relays, and each would need a denial.
- **Cost:** former relays in three domains fail a default fetch until they are denied or the others restart again.
- **Limit:** the wrong answer returns if two thirds of the changed relays restart a second time before the rest have changed.
- **Test:** `former_holders_of_a_replaced_authority_may_hide_a_show_unless_few_relays_name_them` and
  `relays_of_a_replaced_authority_are_former_holders_until_they_join_or_are_denied`.
