# Lifting a denial exited 1 although it was in force

- **Found by:** CI.
- **Symptom:** With two of three relays denied, `gust network deny --undo` of the first reported too few failure domains.
- **Cause:** Relays name their members before they store the record. The readmitted relay was therefore neither a member nor
  denied, and its domain seemed to be missing for another reason. The command passed only if the flood overtook a request.
- **Fix:** The record's subject counts among the relays that a denial may have removed.
- **Cost:** None.
- **Test:** `membership::a_denial_succeeds_once_each_remaining_domain_holds_it`, unchanged. Its commands failed in 25 of 48
  clusters on two cores before the fix, and in none of 96 after it.
