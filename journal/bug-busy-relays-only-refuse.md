# Refusals took the CPU time of the handshakes

- **Found by:** A model, in simulations of a cold start and of a CPU overload.
- **Symptom:** A crowd from one link never became live, and a joiner in an overload learnt a revocation after over 10 s.
- **Cause:** Viewers that were already connected kept dialling busy relays and asking for samples. Refusals arrived up to 7 s
  late, after the dial had timed out, and so caused no backoff.
- **Fix, in part:** A connected viewer's backoff and its interval between samples grow with the number of busy relays. For 30 s
  after a refusal, a timeout counts as another, and no second dial overtakes the first.
- **Result:** Simulated, seeds 21 to 24, which were not used to choose it. `known-issues/cold-start` recovers in 18 to 24 s;
  before, none did in its 25 s. Joins still take up to 27 s. In `viewers-over-cpu` the revocation still takes 10.0 and
  10.4 s on two seeds.
- **Cost:** A connected viewer redials a busy relay up to 24 s later, or 36 s if the relay advises it.
- **Attempt:** The same backoff for viewers without a connection let more of them in. Established viewers then fell to 99.0%
  live, and the revocation took up to 17 s.
- **Later trace:** One of seeds 1 to 8 exceeds 10 s (10.2 s). That viewer had no connection and played nothing, and the revocation preceded
  its first part. It had dialled only the link's five relays, which refused up to 8 s late. No further fix was tried.
- **Test:** `partition::a_connected_viewer_rarely_dials_busy_relays`, and two expected failures of the lab.

## Timing promises that stay broken

Simulated at 6e59ced, seeds 21 to 24.

| Scenario | Figure | Attempt |
|---|---|---|
| `pause-saturated` | Recovery in 4.0 to 8.8 s on eight seeds. **It was 3.3 to 4.5 s at d7cb280** | See below |
| `small-relays` | Established viewers live 82 to 99% (d7cb280: 85 to 98%). Recovery in 2.5 s, 2.5 s, 12.5 s and not within the run (2.3 to 5.9 s, and up to 10.7 s on seeds 1 to 4) | None |
| `reduced-bandwidth` | Live 56 to 58% of the run | None |
| `long-round-trips` | Live 98.8 to 99.7%, outages up to 5 s (11.8 s) | None |
| `viewers-over-bandwidth` | Established viewers live 99.82 to 99.98% | Turning standby thinning off changed nothing here or in `viewers-over-cpu`, on four other seeds each. It was not tried on real processes |

On seeds 23 to 26, `pause-saturated` recovered in 3.3 to 4.1 s at d7cb280, in 3.5 to 5.1 s with most of the viewer's changes for
partitions and busy relays alone, and in 4.8 to 6.9 s at f0f28ee, which has all of them and unrelated fixes. Turning off the busy
backoff, the early insisting, the reserve or the limit on repeated hedges, one at a time, did not restore it. The cause was not found.
