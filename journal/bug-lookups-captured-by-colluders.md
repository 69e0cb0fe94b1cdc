# Colluders take over a publisher's lookups

**Found** by the lab, in seed 205 of `volunteers.toml`: the viewers of one channel stalled for up to 47 s, and two saved segments were only on colluders.

**Cause.** A publisher refreshed its storage order every 30 s from a bootstrap relay or from its sample, and each answer supplied the next entries of that sample.
Colluders that name only one another are an absorbing state of that walk, once the honest bootstrap relays have left. In `--trace streamer:20`, every
refresh from 297 s on that listed relays came from a colluder. The order forgets a relay that none of its last 16 answers lists. At 693.7 s the last honest answer left that window, and the publisher
dropped every honest relay at once, its working push home included. Its ten homes were then all colluders, and so were its probes. Any number of copies would have gone to them.

**Fix.** Three refreshes in four ask one of the order's first 30 ranks, which colluders cannot forge. Honest answers then renew the sample too. The fourth asks as before,
so that an order that began with only colluders can still be corrected. It costs no traffic.

**Test.** `order_keeps_its_homes_after_the_honest_bootstrap_relays_have_left`, with 200 relays for four hours. Without the fix, its first seed loses a home after 1,050 s.

**Wrong guesses.** The budget for copies, which is a bug of its own, and the penalty that a failed probe gives every home but the primary. Both assumed that the publisher still had an honest
home. With 18 of 40 relays colluding for 80 s, viewers were live throughout on two seeds (simulated). A test with 30 relays passed without the fix, since six colluders cannot fill a sample of 24.
