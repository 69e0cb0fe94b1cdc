# An outage of 30 s left Chromium offline for over four minutes

- **Found by:** a model tester, in Chromium on a real cluster with only WebTransport.
- **Showed as:** "No connection" for 257 to 260 s after the relays had returned. Handshakes succeeded 9 to 60 s late, when the viewer had given them up.
- **Cause:** Chromium delays a dial by 10 ms × 2ⁿ⁻¹, where n counts the page's failures of the last five minutes. The limiter counted only dials since the last input, and
  went on at one every 16 s, which is n = 19. Firefox has no penalty and got the same pauses.

Measured in Chromium 156: ten further dials of a closed port took 17, 23, 58, 91, 180, 456, 614, 1,871, 2,979 and 3,623 ms.

| Option | Verdict |
|---|---|
| Longer pauses, and using a handshake that succeeds late | By calculation, the best steady rate is one dial in about 25 s, each delayed by 10 to 20 s, and a viewer needs three relays. No schedule recovers in 10 s from an outage over a minute |
| Keep a handshake pending | Chromium ends it after 4 s, or at once on an ICMP error |
| Probe the relay's TCP port with `fetch` | A page cannot tell a refused connection from an unknown certificate |
| **Probe the UDP port with STUN, and dial after the answer** | Chosen. It tests the port that the dial needs, and the relay's part is 60 lines |
| A STUN error response, which is no larger than the request | Chromium reports a well-formed one only as the end of the gathering, which has other causes too |

The limiter now keeps Chromium's own count, and spends at most seven failures in five minutes on relays that have not answered a probe. Other browsers bypass it.

The first probe made one `RTCPeerConnection` each, 396 in ten minutes. A loop showed that the 501st throws, closed or not, until garbage is collected. Reuse after a
rollback gathered nothing. Reuse with an ICE restart works but keeps each socket, so a connection serves 32 probes.

Seconds from the return of five real relays to "Verified live", on a busy machine. The ten minutes, and the first of two figures, are with one connection for each probe:

| Outage | Chromium | Firefox |
|---|---|---|
| All killed for 30 s | 1.8 | 1.8 |
| Three killed, 20 s later the others, for 30 s | 2.8, 1.4 | 2.9, 1.4 |
| All stopped for 90 s | 1.9, 1.7 | 2.2, 1.8 |
| All killed for 90 s | 1.7, 1.6 | 1.7, 1.5 |
| All killed for ten minutes | 1.6 | 1.6 |
| All killed for 15 minutes, beside five browser tests on three cores | 5.5 | 6.1 |

- **Tests:** `webtransport: keeps asking for its relays in an outage`, `an outage costs few dials, and a dial follows the answer to a probe`, `response_has_the_senders_address`.
- **Cost:** a relay answers STUN for anybody, with 12 or 24 bytes more than it got, at most 1,000 times a second. Without WebRTC, or with relays of an earlier release,
  Chromium dials about 0, 4, 16, 52, 160 and 300 s into an outage. Colluders that answer probes and no dials still cost penalties.
  Firefox retransmits a handshake for 30 s, also after `close`, so up to 20 that the viewer has given up can complete when the relays return.
