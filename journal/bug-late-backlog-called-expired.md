# Video saved a minute ago is called expired

A model's code review suspected it, and a model tester showed it: a backlog was saved three hours late, two holders crashed and the third hid it. The fetch said "have expired" and exited 0.

The fetch judged expiry by the sequence, but relays retain from the save. If a broadcast's record was signed within the retention and over a minute after its end, a saved segment has
now not expired while a holder is silent. It is unreachable if a relay has just supplied the same broadcast, and otherwise unconfirmed.
Doubting every old segment with a silent holder would fail each show of over two hours while one holder is absent.

A backlog that a publisher saves over two hours late without ending its broadcast leaves no such record, and is not covered.
Test: `segment_of_a_late_backlog_has_not_expired_while_its_holders_are_silent`.
