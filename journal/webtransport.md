# WebTransport

**Problem.** A browser could use only relays with a domain name and a certificate, so most volunteers' capacity was lost to most viewers.
Figures are from real sockets on a busy machine; `docs/browser-transports.md` has the command.

## Addresses that outlive a certificate

| Option | Cost |
|---|---|
| Sign the current and the next hash | 64 bytes in each roster entry. 6,000 relays advertise again every week, a link dies within 14 days, and the address, by which a viewer identifies a relay, keeps changing |
| Sign the hashes of a year | 1.7 kB an entry, 10 MB a roster |
| **Sign the public key, and let the player build the certificate** | Chosen. 34 bytes, once |

The browser hashes the whole certificate, signature included, and the player cannot sign. The signature is therefore a constant. The specification checks
the hash, the version, the key's algorithm and the validity, and Chromium 156 and Firefox 153 accept it. A browser that starts to verify it would break every
`wt://` address at once; the browser tests would show that. The key lasts as long as `relay.key`, from which it is derived, and video never rests on it.

The first certificate had no extension. Firefox accepted it and Chromium did not.

## Which transport a relay with both gets

The first guess was WebTransport with a race against WebSocket. But it costs 8 times the CPU with 200 ms parts and 3.4 times with 33 ms, delivers the same
at 1% loss, since both use BBR and one ordered stream, and has Chromium's penalty, below. So such a relay is dialled by WebSocket, and has one browser address.
The price: a relay whose WebSocket certificate has expired is lost to browsers although its UDP port works. It reports that as a problem.

A network now has two kinds of browser, so `is_browser` became the client's transport. With one flag, Safari's lookups and referrals would have named mostly
relays that it cannot dial.

## The server

| Option | Verdict |
|---|---|
| A second kind of worker | Every limit and queue would exist twice |
| A socket pair for each session | No change to the workers, but two descriptors, a copy and two system calls more |
| **The QUIC stream behind an `eventfd`** | Chosen. A worker reads and writes it like a socket. The first read signs the handshake, so it waits in the same queue and is refused by the same rules |

wtransport was chosen over web-transport-quinn, whose current version brings a second crypto library. It adds seven crates, none of which a client links.

quinn has no limit on unsent bytes like `TCP_NOTSENT_LOWAT`, and does not say how many it holds. Each written chunk counts itself out when quinn drops it, which gives
both that limit and the charge to the memory budget.

The first guess for an idle session's memory was 48 KiB. 600 sessions from Chromium took 68 KiB each, over eight times a TCP connection's allowance, so sessions have their own limit.

## quinn's BBR does not leave its start-up on a live stream

Its window then grows by every acknowledged byte, and it paces by the window. With 2 Mbit/s on a link of 3 Mbit/s and 60 ms:

| | Delay p50, ms | p99, ms | Mbit/s when 4 are offered |
|---|---|---|---|
| TCP with BBR | 160 | 180 | 2.9 to 3.0 |
| quinn's BBR, two runs | 301, 388 | 582, 771 | 2.9, 2.2 |
| With the window bounded by twice the measured product after a loss | 160 | 225 to 375 | 2.8 |

The bound changed nothing at 1% loss, and is 16 times the product on a path that has lost nothing.

## Chromium's penalty

The first trial suggested a limit on concurrent dials. `web_transport_throttle_context.cc` shows more: a dial waits 10 ms × 2ⁿ⁻¹, where n counts the pending
handshakes and those that failed or were cancelled in the last five minutes. A raid's refusals, a few dead relays or one outage would each block a page.

- A busy relay completes the handshake and then closes, up to 100 times a second.
- The player cancels no handshake, and pauses while nothing answers. An outage of 30 s costs 7 dials, after which each waits 0.6 s.
- A relay withdraws its key while its UDP port is closed. Every relay behind a router that forwards only TCP, as the earlier manual said, would otherwise have become a silent entry
  with the upgrade. A dial-back over QUIC would have needed a client and messages. One datagram beside each TCP dial needs neither, and the relay sees it arrive itself.

## The fallback

In Chromium on one busy host, the first frame came 795 to 998 ms after the navigation on a WebSocket network, and 1,102 to 1,280 ms with 100 silent WebTransport relays ranked first
(four alternating runs each). Chromium and Firefox each stayed live for 75 s on a cluster with only WebTransport.

## Open

- Pauses between dials did not survive a real outage: see [the later fix](bug-outage-blocks-chromium.md).
- Colluders can advertise silent WebTransport addresses, and each costs a Chromium page one penalty. Referrals do not know which relays answer over UDP.
- The simulator has no browsers, so none of this has run at scale.
