# A fetch beside rewinding viewers took over 10 s

- **Found by:** a model tester of recorded histories.
- **Symptom:** Beside 50 rewinding viewers on six relays of 20 Mbit/s, a fetch of ten segments took 29 s.
- **Cause:** Fetches and rewinds had equal shares of a saturated uplink.
- **Fix:** A fetch announces itself with `Expedite`, and the first 1.5 MB that each holder sends it get the priority of a live
  viewer, from a budget of 2 Mbit/s for all fetches. The same fetch then took 0.2 s, in one run. Preferring every new reader was
  rejected without a trial: the viewers are as new as the fetch.
- **Cost:** Live viewers can lose the bandwidth of one stream on each relay. The rest of a long fetch, many fetches at once and
  `--only-relay` still share the uplink with rewinds.
- **Test:** `first_segments_of_a_fetch_go_before_rewinds_within_a_shared_budget`, and the script of the report.
