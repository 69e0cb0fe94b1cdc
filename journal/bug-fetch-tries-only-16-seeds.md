# A fetch gives up after 16 relays of its seed list

**Found** by the lab, in seed 207 of `volunteers.toml`: three of 300 fetches of saved video failed, although honest relays had acknowledged each segment.

**Cause.** A fetch drew 16 contacts, and never another. After six hours of churn, about a quarter of the first seed list is honest and at its old address, so about 1% of the draws have no such relay.
The checker excused those fetches, and the lab gave a fetch only the 16, where `gust fetch` has the whole list.

**Fix.** The search continues with further relays of the seeds, up to 64 in all, under its existing limit on open requests. A healthy fetch dials no more than before. The lab's fetches get the seeds, and the checker counts them.

**Test.** `fetch_asks_further_seeds_if_its_first_contacts_have_left_or_collude`, which fails with `Unreachable` without the fix.

**Not changed.** `gust status`, `gust shows` and a starting publisher still draw 16. Their quorums count silent introducers, so more contacts would change what they confirm. Their failure is an error, and a new run draws again.
