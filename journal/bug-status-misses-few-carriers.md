# `gust status` failed for a channel that nearly all relays block

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** with 27 of 30 relays blocking, 10 of 32 queries of the live channel said "do not admit". After the show, 5 said that and 24 said "busy".
- **Causes:** the query samples relays for 4 s, and can miss the carriers. A carrier counted its parents' blocks as signs that they were full. It then
  referred its subscribers as full, moved down a tier, and stopped its search for the publisher's substitutes.
- **Fix:** after "do not admit", the library walks the storage order as a fetch does, and repeats the query on the first five carriers. `gust key revoke`
  thereby no longer takes such a channel to have no head. A relay counts a block only for the pace of its search.
- **Rejected:** the client's fix alone. Pinned to a carrier, 3 of 6 queries of the ended show still said "busy" in one run.
- **A gap in the fix:** on saturated CPUs the new test got "busy" in 4 of 18 runs. A carrier had refused once, and the query then spent its time on blocking relays.
  A timeout among mostly blocking relays now also leads to the carriers, after 8 s. Doing so only if no relay had been busy left 4 of 24 failing.
- **Cost:** a query that ends with "do not admit" first dials 20 relays, and up to 64 if they block. A carrier of 0.5.0 still says "busy".
- **Measured:** afterwards 32 of 32 queries were right in each of three runs (27 blocking and live, 27 and ended, 20 and live), within 6 s.
- **Test:** `status_finds_the_few_relays_that_do_not_block_the_channel` and `relay_behind_blocking_ones_is_not_full_and_finds_the_publisher`.
