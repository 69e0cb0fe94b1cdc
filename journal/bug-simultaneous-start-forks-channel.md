# Two encoders that started together marked the channel compromised

- **Found by:** A model that read the documented limits.
- **Symptom:** Both signed the same sequence. Two standbys did so whenever their primary stopped.
- **Cause:** A start looked only for the head of another encoder, and neither had one yet.
- **Fix:** An encoder that is about to start sends `Claim` to its homes, which answer with its index among the claims of the
  last 2 s on authenticated links. Only one encoder can be first at three of five homes, and it starts at once. Any other
  waits 2 s, and 2 s more for each claim ahead of it at its highest-ranked home, and so sees the head. A random delay would
  only have made the conflict rarer. Counting the polls of `Publish` as claims was rejected on paper: a waiting standby
  would delay a restart of the primary until its own takeover.
- **Cost:** About two messages each way for each home at a start, and a round trip at a takeover. Three lying homes can
  delay a start by 8 s. Relays of 0.5.0 take no claims.
- **No fix for the rest:** Encoders that share no relay cannot tell a partition from a crash of the other. One would have to
  stay silent through every partition, although an outage must never stop a publisher. Likewise, an encoder with no state, a
  clock that is wrong along with the relays' and homes that lack the head has no evidence of a used sequence. Such forks are
  detected.
- **Test:** `one_of_three_encoders_that_start_together_signs_and_one_of_the_others_takes_over` (real processes),
  `only_a_current_claim_with_a_key_delays_another_encoder`, and the last four tests of `standby.rs`.
- **A gap in the fix:** A model tester read that the first claim could expire before its encoder's first part arrived. An encoder
  now waits for the highest index that it was ever given.
