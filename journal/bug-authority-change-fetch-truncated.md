# During a change of authority, a fetch omitted what the other relays saved

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** with only the bootstrap relays restarted, a fetch returned 5 of 29 saved segments with exit 0, and a live channel was `offline`.
- **Cause:** a restarted relay drops the old roster, so its storage order had no silent holder.
- **Fix:** a relay's listings point to the channel's former first ranks that have neither
  joined nor been denied. A client counts those as silent if over a third of the listings agree.
- **First attempt:** a relay forgot them at its next restart, so that a thief's relays needed no denial. Another model tester
  restarted the changed relays twice, and the wrong answer returned.
- **Cost:** former relays in three domains, a thief's included, fail a default fetch until they are denied or their certificates expire.
- **Test:** `former_holders_of_a_replaced_authority_may_hide_a_show_unless_few_relays_name_them` and
  `relays_of_a_replaced_authority_are_former_holders_until_they_join_or_are_denied`.
