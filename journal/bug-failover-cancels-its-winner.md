# A failover cancelled the relay that had begun to deliver

- **Found by:** a model, in traces of the seeds on which `viewers_stay_live_on_links_of_one_and_a_half_times_the_rate` fails.
- **Symptom:** After the loss of its source and standby, a viewer on a slow link received each part up to four times and skipped 3 to 4 s.
- **Causes:**
  1. An overdue hedge wins with its second part, but expired 2 s after its request, often between the two.
  2. It also stayed overdue after its first part, so further hedges started while it was delivering.
  3. A cancellation does not reach the three to five parts in flight.
  4. A new feed started at the newest keyframe, so the part that its subscriber needed first came last.
- **Fix:** The lifetime of a push counts from its latest missing part. Its first part delays the next hedge by the time for a
  second. A viewer that is 2 s behind on a saturated link replaces a connection that sends cancelled duplicates. A new feed starts at
  the requested position, if the head or the clock shows it to be plausible.
- **Result:** Simulated, seeds 1000 to 1249. Failures fell from 13 to 4, and viewer time that is not live from 0.019 to 0.003%.
  These seeds decided only that two further rules were left out. The others were chosen on seeds 100 to 279:

  | Causes fixed | Failures of 180 | Not live, % |
  |---|---|---|
  | None | 8 | 0.015 |
  | 1; 2; 3, each alone | 8; 7; 5 | 0.016; 0.016; 0.014 |
  | 1 and 4 | 10 | 0.010 |
  | 1, 2 and 4 | 5 | 0.006 |
  | All | 2 | 0.002 |

- **Real processes:** On five shared cores, one run each of seeds 101, 115 and 121 was 100, 99.50 and 99.65% live at d15174a, and
  99.41, 98.94 and 99.52% at 229df4a. Real runs therefore miss more often than simulated ones.
- **Cost:** A relay that sends one part and then withholds delays the next hedge once, by a round trip and 270 ms.
- **Failed attempts:** Cancelling a push at its first duplicate (9 of 180), since a new hedge follows. Asking a new link for parts
  while the source is silent, and insisting on the nearest control link first (6 of 120 each, against 5). Fewer parallel hedges (7 of 180).
- **Remains:** A relay that must attach first can need 2 s for its first part, which leaves a slow link no time for any duplicate.
- **Tests:** `hedge_that_has_begun_to_deliver_does_not_expire`, `first_part_of_a_late_hedge_delays_the_next_hedge` and
  `new_feed_sends_the_backlog_of_a_failover_in_order`. Only the sweeps show the third cause.
