# A publisher kept a home's replaced domain

- **Found by:** A model tester, part `packaging`.
- **Symptom:** A minute after a correction had left two domains, a running publisher still reported `saved`.
- **Cause:** The publisher counted receipts by the home's roster entry as of the connection's start.
- **Fix:** A relay sends its new entry on every connection when its domain changes, ahead of any later receipt. The
  publisher merges it into the storage order, from which each home's entry is updated.
- **Cost:** None.
- **Test:** `lookup::receipts_count_for_the_corrected_domain_of_a_home`.
