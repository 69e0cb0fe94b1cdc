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

## Catching up is not load

Simulated, the first 44 s of `pause-saturated`. Nearly all established viewers are live 3 s after the pause. The last few percent joined or changed channel during it, and need an
admission. They were refused for 3 to 4 s, because catching up fills the CPU, although the relays had no more viewers than before.

| Seeds 101 to 108 | Recovery, s: mean and worst | Live, % | Save p99, s | Work over its bound |
|---|---|---|---|---|
| Before | 6.4; 7.7 | 99.77 | 5.0 | 1.05 |
| A viewer whose links answer again closes its pending dials, and starts none for 3 s | 6.2; 7.3 | 99.80 | 5.2 | 1.03 |
| For 4 s after a pause, admission keeps the earlier CPU reading | 5.5; 7.5 | 99.84 | 5.8 | 1.29 |
| No backlog or repair for 4 s | 6.5; 7.6 | 99.79 | 5.1 | 1.06 |
| The first two | 4.8; 7.8 | 99.87 | 5.8 | 1.15 |
| **The first two, for 4 and 7 s** | 4.4; 5.1 | 99.96 | 6.0 | 1.18 |

Both needed a limit. A starved relay stalls again and again, and with its reading kept throughout, `starve` recovered in 7.1 and 8.0 s instead of 3.3 and 5.3. The reading is
now kept for at most half of the time (4.1 and 4.8 s). The viewer's pause made `restart` 0.45 s slower, and now applies only to links that outlasted the outage.

It stays open: seeds 1 to 4 of the whole scenario take 5.8, 3.9, 3.5 and 5.0 s, and three of them save a segment later than 10 s. The CPU is still over 90% busy 12 s after the pause, against
68% before it, while backlogs are uploaded and repaired.

**A looser ration of connections failed.** Viewers that replace control links dial 150 to 400 times a second, against a ration of 25, so a joiner can be refused for 20 s. One connection a
second for 8 viewers, less two for each refused subscription, recovered 0.6 and 1.1 s sooner on two seeds. But in `viewers-over-cpu` established viewers were then live 92 and 95% of the time.

[recovery-under-load.md](recovery-under-load.md) continues from here.
