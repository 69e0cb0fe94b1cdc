# A revocation that could not be checked exited 0

- **Found by:** A model tester, part `operator`.
- **Symptom:** With a clock 1 h slow and relays that paused for 2.5 s, `gust key revoke` exited 0 and the thief stayed live.
- **Cause:** After 1.5 s the command used the local clock for good, and any failure of its status query was only a warning.
- **Fix:** The first floor still leaves after 1.5 s. The check then waits for the relays' time, and a second floor follows if the
  time or the status calls for one. A check that fails twice makes the command exit 1, after its vouch. For a channel that is
  not admitted, the stored floor replaces the status.
- **Cost:** The command can exit 1 although its floor was high enough.
- **Test:** `audit::clocks::a_revocation_on_a_slow_clock_waits_for_the_time_of_paused_relays`.
