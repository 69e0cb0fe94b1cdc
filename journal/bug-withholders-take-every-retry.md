# Viewers stayed with colluders long after an overload

- **Found by:** A model, in simulations with most relays starved of CPU.
- **Symptom:** Joiners that only colluding seeds had answered played nothing for 15 s or more after the starvation ended.
- **Causes:** Hedges at the same withholding relays were repeated every 2 s and took every retry, so the honest
  referrals were never dialled. The link's relays were asked only if no seed answered. After its urgent dials a
  starved viewer asked the next seed up to 18 s later.
- **Fix:** A hedge at an overdue peer leaves six retries. The link's relays are asked once the other seeds have failed twice.
  The long delay ends with the urgent dials.
- **Result:** Simulated, 100 of 150 relays starved for 22 s, seeds 11 to 14: the slowest join fell from 32 to 23 s. On
  seeds 1 to 4, which were used to find the causes, the slowest recovery fell from 11 to 3 s.
- **Cost:** Established viewers were live 91.5% of the time on seeds 11 to 14, against 92.9%.
- **Tests:** `peers_that_withhold_leave_retries_for_a_search`,
  `partition::the_relays_of_the_link_are_asked_if_only_a_colluding_seed_answers`.
