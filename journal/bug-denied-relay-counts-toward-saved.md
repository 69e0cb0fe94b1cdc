# A running publisher went on counting a denied relay

- **Found by:** a model tester, on real processes, in 14 of 15 runs.
- **Showed as:** for 160 s after a denial, `saved` rested on the denied relay as its third domain. That relay was cut off from the others, and so hid its denial as a liar would.
- **Cause:** a trace of the publisher showed that its lookups got no control answer at all. A relay's CPU classes share time by weight, so the request for the storage order overtook the earlier requests for denials and revocations, and the publisher closes at that answer. The in-memory network has no scheduler, and the queue's test drained it in strict priority. Lookups were also the only way to learn of a denial.
- **Fix:** no message overtakes an earlier control message of its connection. A relay also sends a relay's denial to its publishers.
- **Wrong guess:** that old answers put the relay back into the storage order.
- **Tests:** `no_class_overtakes_a_control_message_of_the_same_connection`, `a_denied_home_that_is_cut_off_from_the_other_relays_stops_counting_at_once`.
- **Cost:** one table lookup for each input while control input is queued.
