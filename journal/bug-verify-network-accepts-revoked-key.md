# `gust verify --network` accepted a revoked key

- **Found by:** A model tester, part `lookup`.
- **Symptom:** With 8 colluders among 10 bootstrap relays, 6% of verifications exited 0 and `gust status` omitted the
  floor.
- **Cause:** The status query is a viewer, and ended 2 s after its first five relays had answered.
- **Fix:** `query_status` also runs `query_records`, which now asks 16 contacts of every source, counts only
  synchronized answers and waits for each to answer or fail. If that finds a newer floor or proof, the query runs again
  with it.
- **Failed attempt:** The first version returned a live head that had aged during the wait for a silent relay, and
  relays drop a raid notice whose head is 10 s old. Such a status is now queried again
  (`a_status_that_waited_for_a_silent_relay_reports_a_current_head`).
- **Cost:** Up to 16 more connections, and 3 s if a contact is silent.
- **Test:** `trust::a_revocation_is_found_although_the_first_contacts_lack_it`.
