# Recovery near CPU saturation is slower than in 0.5.0 (open)

- **Found by:** a model, in simulations of `known-issues/pause-saturated` ([bug-busy-relays-only-refuse.md](bug-busy-relays-only-refuse.md)).
- **Symptom:** On seeds 31 to 40, cut to 44 s, the mean recovery rose from 3.8 to 6.4 s.
- **Causes:** The scenario leaves a few percent of CPU for the recovery, and fixes for lost data use most of that.
  - Each segment's vouch costs each home a signature check and a second fsync. Without it, recovery takes 5.3 s.
  - Relays send 24,600 backlog notices after the outage, an estimated 0.6 s of every relay's CPU. This was not ablated.
  - Viewers send a third more requests for relays, for their reserve.
  - With 11% more CPU, seeds 2 to 6 recover in 3.4 to 3.9 s, against 3.0 to 3.7 s for 0.5.0 without it.

  Handshakes take half of the CPU in the first second, partly because viewers replace relays that resume a second after others.
- **Failed attempts:**

  | Change | Seeds used to choose it | Seeds from 31 |
  |---|---|---|
  | No new control link for 3 to 4 s once a silent relay answers | 5.0 to 4.2 s | 6.5 to 5.9 s, but established viewers lose 0.14% instead of 0.09% |
  | The same once two answer | 5.0 to 4.3 s | 5.9 to 5.7 s, at 1.34 times the bound on work instead of 1.16 |
  | The search evicts no control link, source or relay that owes a reply | No gain | |
  | Its timeouts also follow the median delay of replies | No gain | |
  | All these, and a late relay starts no feed for a subscriber | | 5.9 to 5.7 s |

- **Not tried:** Writing a vouch in the fsync of its segment, and fewer backlog notices. Both change what protects saved video.
- **Test:** `known_issue_recovery_near_cpu_saturation_is_slow`.

## Other timing promises (open, simulated)

| Scenario | Finding | Failed attempt |
|---|---|---|
| `small-relays` | No regression: on 20 seeds, established viewers lose 3.4% in 0.5.0 and 3.6% at 9cd9f67, and both recover in 4.4 s. Four seeds were too few | Committing 88 or 82% of the uplink instead of 94%: 2.5 and 2.8% on 12 seeds, with worse maxima |
| `starve` | Work rose from 0.91-1.07 to 1.16-1.35 times the bound. Viewers dial 28 to 31 relays in 10 s, because they cannot tell starvation from a partition. Publishers exceed it too, probably with the vouches of their backlog | The last row above: 1.26 and 1.35, against 1.17 and 1.42 |
| `viewers-over-bandwidth` | A full relay's queue delays a few viewers, whom every other relay refuses | The same headroom: one of eight seeds still misses |
| `cold-start` | For about 5 s the seeds complete almost no introduction | Redialling seeds four to eight times less often: joins of up to 27 s, against 26 s |
| `long-round-trips` | Not traced | A cap of 900 ms on the estimated round trip: less work, but 0.56% not live against 0.54% |
| Lossy paths | In one seed, the publisher had spent its budget of copies | Twice the budget for failovers: 4 of 150 seeds fail, against 5 |
| `reduced-bandwidth` | Viewers need 1,200 Mbit/s, and 25 relays have 625, so 99.9% is impossible. But under 10% are live, and saves are late, which no limit explains | A late relay starts no feed for a subscriber: no change |
