# A paired encoder counted its quorum among an outdated roster

Found by a model tester, with real processes. After three relays had joined five, a primary that was cut off with three old ones kept its lease,
and its standby took over with five of eight: both saved the same 24 sequences. After three of five relays were replaced, the primary went off the air without any fault.

**Cause.** The registrars were the relays that most of the last 16 lookups listed. A running publisher makes one lookup in 30 s, so they lagged by up to four minutes.

**Fix.** Every 3 s each registrar also sends its view, the first 20 relays by its own roster.

- An answer counts only if a quorum of its sender's view has answered too. This alone prevents the fork, also beside a relay that hides the new ones, and a false view does no more than silence.
- The registrars become the view that most relays in reach have, if those are over a fifth of the current registrars. The looked-up relays always vote, so that a wrong choice
  ends with the partition. The homes vote while there is no quorum, since most registrars may have left before the encoder needed a lease.

| Other option, not built | Why not |
|---|---|
| More lookups while the quorum is unreachable | The forking primary has a quorum. And nine answers at the lookups' backoff take over 40 s |
| A digest of the view in `Leases` | Saves the traffic, but the browser player links the message types and has no room. Relays of 0.6.0 would still need the request |
| Changing the registrars only with a quorum of the old ones | Never ends if most left while the encoder had no links to them |

**Tests.** In `gust-testnet/tests/broadcasts/fencing.rs`, `a_majority_of_an_earlier_roster_...`, `a_paired_primary_streams_while_relays_are_replaced_...` and
`a_primary_streams_when_a_standby_starts_after_...` failed before the fix. 200 seeds of the fault mix pass, and 200 with relays that join and leave (simulated).
A takeover after a kill still takes 5.1 to 5.5 s.

**Cost.** An encoder with a standby receives up to 400 roster entries every 3 s, and each second while it has no lease. One without a standby sends nothing new.
Colluders that are over a fifth of the registrars, and most of the relays in a cut-off encoder's reach, can make themselves its registrars at once. Through lookups that took minutes.
