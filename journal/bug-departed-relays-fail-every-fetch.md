# Three relays that had left made every later show unfetchable

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** 3 of 15 relays stopped 35 s before a show. Its default fetch exited 1, and would have until their
  certificates expired.
- **Cause:** the rule that three silent domains may hide a show counted every roster entry, and the roster did not say
  who had left.
- **Rejected:** tolerating silent ranks beyond the homes, or a fraction of them. A publisher in a partition saves
  exactly there. Probes by the homes start only with the channel, so they cannot tell a departure from that partition.
- **Attempt, undone:** in 5ec7411 an advertisement carried a lease, which a running relay renewed every 30 minutes and a
  stopping one ended. A search ignored a silent relay after its lease, and the tester's script passed. Another model tester
  then restarted a relay behind a partition of 30 s. The near side never saw the renewal, and a fetch called 19 saved
  segments never published, with exit 0. Any partition that outlasts a lease does the same. A rolling restart also brought
  the old failure back for an hour. A wrong answer is worse than an exit 1, so the lease is removed.
- **What a fix needs:** a relay must issue no receipt until every side that could answer a client knows that it is back,
  which stops saves in a partition. A denial by the authority is the only such agreement today.
- **Open:** `known_issue_three_departed_relays_fail_the_fetch_of_a_later_show`. The error names `gust network deny`.
