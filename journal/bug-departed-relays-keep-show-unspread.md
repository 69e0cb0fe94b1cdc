# Departed relays kept a show from being spread

- **Found by:** a model tester, on real processes.
- **Symptom:** after two of five relays had left, or twelve had been replaced, the publisher exited 4. Each finishing run did so again.
- **Cause:** the storage order forgets a relay only after many answers omit it, and never in a network of under five. A finishing run expected the earlier relays until a registration, and had nothing to register.
- **Rejected:** counting short answers as omissions. Colluders could then shrink the roster, and with it the number of copies.
- **Fix:** after two answers in a row omit a relay, the publisher asks for its lease, and forgets it if that is a signed departure. A finishing run that misses relays registers its last record again.
- **Tests:** `show_is_spread_on_the_relays_that_remain_after_others_have_left` and `finishing_run_spreads_a_show_on_the_relays_that_remain`.
- **Cost:** one small request for each such relay.

That fix caused a loss, which another model tester found: the departed relays' receipts still counted toward the lower target, so a segment with one remaining holder left the spool.
A relay's receipts now go with it, also at a denial (`receipts_of_departed_relays_do_not_make_a_segment_spread`).
