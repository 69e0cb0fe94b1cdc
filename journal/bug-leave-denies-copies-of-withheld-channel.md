# `gust relay leave` said that too few relays held a withheld channel while five did

- **Found by:** a model tester of the operator's tools, on real processes.
- **Cause:** with `channels.withhold_blocked`, a departed relay ran no round of offers, and so counted nothing.
- **Fix:** it runs the counting round of a denied channel. It still refuses every read, so no video leaves it. A denied relay gets no answers, and its message now names that cause.
- **Test:** `relay_that_withholds_a_channel_counts_the_other_copies_and_makes_none`.
