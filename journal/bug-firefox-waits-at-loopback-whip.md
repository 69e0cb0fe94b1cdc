# Firefox waited for 15 s at the default WHIP address

**Found** by a model tester. Firefox pairs no candidate with a loopback address, so the offer was accepted and nothing arrived.

**Fix.** An offer of Firefox without a loopback candidate gets status 422 with the remedy, if the listener has only loopback addresses. Connecting would need a socket on
another interface, which a user who binds to loopback has not permitted.

**Test.** `firefox_is_refused_only_if_it_cannot_reach_any_address`.
