# Record queries failed on a long path

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** Above a round trip of 1 s, `gust status`, `verify --network` and `network deny` said that no relay is
  reachable.
- **Cause:** The confirmed record query closed each request after 3 s, which is under three such round trips.
- **Fix:** No request expires before the first answer, and then each has 3 s more than that answer took.
- **Also:** That left `gust status` of an offline channel, which asks the homes as a fetch does. A fetch now counts a
  relay's timeout from its handshake.
- **Cost:** None.
- **Test:** `membership::a_record_query_succeeds_if_every_connection_takes_over_three_seconds`.
