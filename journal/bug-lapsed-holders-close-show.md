# A restart took lapsed leases for its holders' answers

- **Found by:** A model tester, on real processes, after recovery began to wait for the holders.
- **Symptom:** In a partition that outlasted the lease, a restored state directory closed a show inside a saved segment.
- **Cause:** The homes answered for every holder that had left the roster, although they had never reached it to repair.
- **Fix:** They do so only while fewer than three of the last holders are silent. Excusing none would leave most killed shows
  of a network with churn open.
- **Tests:** None in the repository. The tester's script shows it.
