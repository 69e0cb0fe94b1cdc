# `gust status`, `gust shows` and a starting publisher gave up after 16 seeds

- **Found by:** the lab, for [fetches](bug-fetch-tries-only-16-seeds.md).
- **Symptom:** with an old seed list, about 1% of the draws have no honest running relay (calculated), and the command fails.
- **Fix:** a quorum read goes on to 64 relays of the seeds while its introducers decide nothing. A publisher does if fewer than six of its contacts have answered and none is busy.
- **Rejected:** 64 contacts from the start. A publisher shuffles them, so one seed would supply most. Viewers keep 16, since a crowd would quadruple its dials in an outage.
- **Test:** `publisher_and_quorum_reads_ask_further_seeds_if_their_first_contacts_have_left_or_collude`.
- **Cost:** up to 48 more dials, and some seconds until a read in a partition fails.
