# Five colluding homes can keep a channel off the air

- **Found by:** A model, in [simulations of malicious homes](malicious-homes.md).
- **Symptom:** If they pass on headers and no payload, the publisher never adds a home. With a fifth of the relays
  colluding, 0.03% of channels have five such homes.
- **Cause:** The publisher's probe checks only headers.
- **Why it stays:** Three options were weighed, and none was built. Downloading one part of a 6 Mbit/s stream fills the
  documented 200 kbit/s downlink for 6 s. Letting the probed relay fetch for a moment catches only homes that do not serve
  each new relay for that moment. A permanent sixth home adds a copy of every channel, and only lowers the share to 0.006%.
- **Test:** `known_issue_five_homes_that_announce_and_withhold_are_not_bypassed`.
