# During a change of authority, a fetch called a saved show never published

- **Found by:** a model tester (operator), on real processes.
- **Cause:** the three relays that had restarted formed the whole roster, and the five holders were banned for their
  certificates.
- **Fix:** three contacts with an unknown authority now count like three silent domains.
- **Cost:** remove relays that keep the old authority from `bootstrap`. Holders that the client does not know stay
  invisible.
- **Test:** `bootstrap_relays_that_still_have_the_old_authority_may_hold_a_show`.
