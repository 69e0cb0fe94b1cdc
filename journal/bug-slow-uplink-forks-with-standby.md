# A second encoder forked a primary with a slow uplink

- **Found by:** A model tester (connectors).
- **Symptom:** The uplink of a 4 Mbit/s stream fell to 500 kbit/s. A second encoder signed within 2 s of its start, and the
  channel was marked compromised. A waiting standby did so at 350 kbit/s and below.
- **Cause:** Headers queue behind payloads. In traces from 120 to 500 kbit/s (real processes) they arrived up to 14 s late,
  with gaps of over 5 s. A head that was 5 s old, or still for 5 s, counted as a dead encoder.
- **Fix:** `Claimed` reports the other authenticated links of the channel. While two homes report one, a start waits, unless
  it saw that encoder deliver on time before the silence. In every trace, late headers preceded the long gap. The wait ends
  60 s after the signed sequence of the last late header, so neither liars nor dead links can hold it for longer.
- **Rejected on paper:** A longer timeout without the homes' report would slow every takeover after a kill. Claims renewed by
  the primary would queue on the same uplink. Waiting for every open link would slow a standby's takeover after a power loss.
- **Cost:** An encoder without the primary's state that starts after the primary froze or lost power waits until the head is
  60 s old, and two lying homes can cause the same. A kill closes the links and costs nothing. Relays of 0.5.0 report no links.
- **No fix for the rest:** An uplink that delivers no header for 5 s, right after being on time, looks like a power loss.
  That was the wrong conclusion: [both now wait](bug-silent-uplink-forks-with-standby.md).
- **Test:** `a_second_encoder_waits_until_a_primary_with_a_slow_uplink_disconnects`. The tester's script passes at 500, 250
  and 120 kbit/s, with a new and with a waiting encoder (one run each).
