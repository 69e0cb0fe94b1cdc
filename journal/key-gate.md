# One gate for every key

**Problem.** Parts waited for the channel's records, but raids, profiles and `gust status` did not, and an identity proof lifted the wait for every key of a session.
Model testers played, or followed, a revoked key through each of those on one colluder's answer.

`KeyGate` now answers one question for each key, when it is used:

| Key | Needs |
|---|---|
| The identity key's saved video, or a broadcast that it proves | All control links' answers but one, or 2.5 s |
| Another automatic key | Every answer or 2.5 s, and the rule for silent relays |
| An exported key | That, two relays' answers, and the source check |

A read quorum replaces all three in a rewind. A floor revokes every lower serial, so a raid notice with the serial of the key that plays needs nothing more. Otherwise
each `gust raid` of an identity key would send its whole audience to the link's relays for a source check.

## What failed

- **Allowing only serials from the proven key's on.** A backlog that began before a key rotation then did not play: one viewer of `leak-partition` took 6.2 s. Earlier automatic keys count too.
- **Holding the whole rewind for the 2.5 s.** With two silent relays of five it started after 2.5 s, although a read quorum had answered in under 2 s.
- **Trusting the fetch when every subscription was declined as unsynchronized.** One colluder could decline and then list, and 100 revoked parts played. That now holds for automatic keys only.

Waiting for all five for the identity key was not built. With a twentieth of the roster gone, it would cost 23% of joins 2.5 s, against 2% (calculated).

## Cost

Simulated, one seed each, before and after, together with [link renewal](link-renewal.md):

| Scenario | Join p50, ms | Join p99, ms |
|---|---|---|
| `control-links`: a fifth collude, some crash | 322, 301 | 971, 1,130 |
| `churn`: crashes, pauses and a partition | 371, 373 | 1,597, 2,589 |
| `resilience/restart` | 156, 158 | 483, 412 |
| `resilience/revocation-in-overload` | 7,733, 8,520 | Infinite in both |

A join with two silent relays takes 2.5 s in place of 0.9 s or less. The last scenario failed before too. Its established live share fell from 99.81% to 99.55%, and its
work ratio rose from 0.82 to 1.02; the cause was not traced. An exported key no longer plays while one relay of three runs.
