# Repair from a slow holder timed out for ever

- **Found by:** a model tester, on real processes.
- **Symptom:** a holder with 1 Mbit/s sent 21 MB for a show of 3 MB, and no successor got a whole segment.
- **Cause:** a download that missed its deadline was discarded, although the holder went on sending it.
- **Fix:** an overdue download only makes its source a suspect, so that other holders are asked too. It ends once the source has sent neither a part nor `Busy` for 30 s. Suspects take different segments while there are any. Resuming from a part would need a new request, and would help only after a lost connection.
- **Test:** `segments_of_a_slow_holder_arrive_with_one_transfer_each`.
