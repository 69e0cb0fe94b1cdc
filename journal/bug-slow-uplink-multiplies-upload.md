# Input above the rate of the uplink was uploaded several times

- **Found by:** A model tester (slow links).
- **Symptom:** A file that takes 24 s at 1 Mbit/s was not saved after 80 s and 3.3 copies. The same held at 400 kbit/s and
  for live input. From 3 Mbit/s on it took 1.1 copies (real processes).
- **Cause:** A part of 64 KiB takes 520 ms at that rate, and its deadline was 300 ms. Each missed deadline queued up to 512
  KiB for another home, which slowed the first further, until all homes counted as silent. The parts then expired, and the
  spool uploaded them to every home.
- **Fix:** The publisher measures the rate of its uploads. Queued input is cut into parts of 200 ms at that rate, a window
  holds one second, and a deadline covers the part. A link whose rate is unknown, or that replaces a slow one, starts with
  128 KiB. Nine cases from 400 kbit/s to 5 Mbit/s then all finished, with 1.1 to 1.7 copies: 1.2 copies and 30 s for that
  file (one run each).
- **Failed attempts:** Trusting one prompt upload gave 2.9 copies, since a token bucket passes the first burst at any rate.
  Sampling copies to homes that had the part from another home did the same. Cutting chunks while no input was queued split
  ordinary parts on a narrow uplink.
- **Cost:** Up to eight times as many parts for the same bytes on a slow uplink. After a failover the new home gets 128 KiB
  until its first acknowledgement. A sudden drop of the rate still costs a few seconds of further copies.
- **Test:** `input_above_the_rate_of_the_uplink_is_uploaded_about_once`, and
  `tests/regressions/slow-uplink-multiplies-upload.py`.
