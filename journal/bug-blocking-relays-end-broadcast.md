# A short outage ended a broadcast beside ten blocking relays

- **Found by:** A model tester (record).
- **Symptom:** Ten of 20 relays blocked the channel. An outage of 3 s ended the publisher with "the relays do not admit this channel".
- **Cause:** Whenever no home answered, ten refusals of any age counted as the network's verdict.
- **Fix:** Most relays that had accepted the channel must refuse too. Before the first acceptance, every known relay is tried, or the connect timeout passes.
- **Cost:** A channel without a grant gets its error after up to 30 refusals instead of ten.
- **Test:** `relays_that_block_the_channel_end_it_only_once_its_carriers_refuse_too`.
