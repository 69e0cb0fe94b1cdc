# A channel stalled long after its uplink had recovered

- **Found by:** A model tester (library).
- **Symptom:** On an uplink of 2.3 times the bitrate, viewers were live 43 to 63% of the minute that began 15 s after a 20 s
  outage (real processes).
- **Cause:** An upload from the spool always ran beside late live parts, and each link could queue 512 KiB, so parts expired in
  sockets and joined the backlog.
- **Fix:** While live parts saturate the uplink, the spool gets one turn in 10 s, and a link may queue 128 KiB. The first rule
  alone gave 100% after the outage and 87 to 100% after a slow uplink. Both gave 95 to 100% in both cases (one run of five
  channels each).
- **Cost:** On an uplink that stays too slow, saving is slower: 45% of a 3 MB file after 120 s at 1 Mbit/s, against 65%. That
  input is still uploaded five times.
- **Test:** `a_saturated_uplink_is_not_flooded_with_further_copies`.
