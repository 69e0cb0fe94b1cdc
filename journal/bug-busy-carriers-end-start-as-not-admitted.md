# A start failed as not admitted while its carriers were busy

- **Found by:** A model, on real processes, while it tested raids.
- **Symptom:** With 21 of 24 relays blocking ten channels that started at once, 4 and 6 of the 10 publishers exited within 3 s and asked for a grant.
  None did when they started 1.5 s apart.
- **Cause:** The refusals were conclusive once every relay had failed in any way, also the three carriers that had only said that they were busy.
- **Fix:** A busy relay keeps them inconclusive. All 10 publishers then kept running.
- **Cost:** A publisher without a grant waits for as long as some relay says that it is busy. A colluder could already accept it.
- **Test:** `a_start_among_blocking_relays_waits_for_busy_carriers`.
