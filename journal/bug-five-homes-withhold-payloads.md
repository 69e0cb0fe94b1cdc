# Five colluding homes can keep a channel off the air

- **Found by:** A model, in [simulations of malicious homes](malicious-homes.md).
- **Symptom:** If they pass on headers and no payload, the publisher never adds a home. With a fifth of the relays
  colluding, 0.03% of channels have five such homes.
- **Cause:** The publisher's probe checks only headers.
- **Fix:** A relay that fetches payloads announces only the parts that it holds. Every 20 to 40 s the publisher makes its probed
  relay fetch, with the new message `Prefetch`, and downloads nothing itself. A check lasts over `n` seconds in one case of `n`,
  up to 16, so serving each new relay briefly does not evade it.
- **Result:** Simulated with a patched lab, on 200 relays with one viewer, over 30 seeds. Before, 13 runs stayed off the air for
  all 84 s. Now the longest outage is 36 s.
- **Failed attempt:** Relays first ignored `Prefetch` on a busy network. A starved relay has no serving peer, takes that for
  a busy network, and so passed the check: 6 of 30 runs never recovered.
- **Rejected:** Downloading one part of a 6 Mbit/s stream fills the documented 200 kbit/s downlink for 6 s. A permanent sixth
  home only lowers the share to 0.006%.
- **Cost:** The probed relay and its parents carry the stream for about 5 s in 35. A colluding relay, or one of 0.5.0, passes
  the check, which delays the bypass until the next.
- **Tests:** `five_homes_that_announce_and_withhold_are_bypassed` and `prefetching_relay_announces_only_the_parts_that_arrive`.
