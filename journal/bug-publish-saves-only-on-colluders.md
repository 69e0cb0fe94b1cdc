# A broadcast was saved only on colluders

- **Found by:** A model tester, part `lookup`.
- **Symptom:** With a mostly malicious bootstrap list, 6 to 11 of 36 publishers reported `saved` and exited 0 without an
  honest receipt.
- **Cause:** Three answers ended the search for the storage order, and colluders name only each other.
- **Fix:** `ContactQueue::is_confirmed` holds once every known relay, up to a limit, has answered or failed. A failure
  from before the first answer does not count, since it may be the client's own outage, and a busy majority is waited
  for. A publisher starts on three answers, but holds acknowledgements back until then, and drops the homes that the
  confirmed order displaced. Waiting before the start was rejected: one silent relay would delay every start by 3 s.
- **Cost:** Up to 21 lookups for each start instead of 5. With a silent bootstrap relay, the first `saved` comes no
  earlier than 3 s after the start.
- **Test:** `lookup::colluders_that_answer_first_never_make_a_segment_saved`, and the tests of `contact_queue.rs`.
