# Three more cases in which a vouch never reached the homes

- **Found by:** the model that fixed bug-vouch-beyond-homes-is-not-repaired.md, and the third by reading that fix.
- **Symptom:** A vouch that every home had refused stayed where it was if its sequences were over two hours old, if its acknowledger held
  shards and restarted, or if only the relays that had copied it from an acknowledger were left.
- **Cause:** The sender omitted old blocks so that repair revived nothing, and remembered what to offer only in memory.
  A home that could not write a statement also went on answering that it was complete, so no other relay got a copy.
- **Fix:** The receiver decides: it takes an old statement if it holds a segment in its range that was saved within the retention. What a relay without
  segments offers follows from its disk: every statement, except vouches for blocks of the identity key, which each shard carries.
  A receiver remembers the digests that brought nothing new, so repeated offers cost no listings.
- **Cost:** A restarted shard holder offers its seals and other vouches to five homes for two minutes, and then every two minutes.
- **Test:** `vouch_of_a_late_backlog_reaches_the_homes_and_expires_with_its_segments`,
  `vouch_that_only_a_restarted_shard_holder_took_reaches_the_homes_with_few_listings`,
  `vouch_that_full_homes_refused_reaches_them_after_its_acknowledger_is_lost`.
