# The target network, simulated

`scenarios/gusthaven.toml` has 6,000 relays, 30,000 channels, 1.5 million viewers and a raid of 150,000. A fifth of the relays collude: 600 attack throughout, 300 deliver 250 ms late, and 300 serve well and then stop together in mid-raid. The honest relays have about 990 Mbit/s each on average, and send about 890.

**The scenario does not pass.** All figures are simulated, from one run of seed 1 each, at commit 6ade81f unless stated.

```sh
gust-lab run scenarios/gusthaven.toml --backend simulator --output output/gusthaven
```

| | Goal | 60 relays | 600 | 6,000 | 6,000 at de9e4a4 |
|---|---|---|---|---|---|
| Latency p50, ms | | 399 | 420 | 444 | 455 |
| Latency p99, ms | 1,000 | 1,016 | 1,253 | 2,343 | infinite |
| Worst cohort p99, ms | 1,500 | 1,376 | 1,466 | 2,867 | infinite |
| Raiders' join p99, ms | 2,000 | 1,556 | 2,294 | 2,933 | 4,817 |
| Join p99 of all viewers, ms | | 1,909 | 2,703 | 3,998 | 10,748 |
| Live share | 99.9% | 99.99% | 99.96% | 99.80% | 99.08% |
| Revocation to the last node, ms | 2,000 | 643 | 729 | 815 | 819 |
| Proof to the last node, ms | 2,000 | 610 | 729 | one viewer never | 1,036 |
| Payload copies per relay | 1.15 | 1.010 | 1.011 | 1.018 | 1.039 |
| Overhead | 1.25 | 1.103 | 1.105 | 1.156 | 1.198 |
| Streamer growth | 1.5 | 1.03 | 1.02 | 1.03 | 1.36 |
| Audited segments lost | 0 | 0 of 100 | 0 of 300 | 2 of 3,000 | 0 of 3,000 |
| P5b violations | 0 | 2 | 47 | 5,365 | 39,627 |
| P8 violations | 0 | 0 | 1 | 2,143 | 24,637 |

No run violated P1, P2, P4, P5a, P6 or P7. The full scenario has 2.0 million sessions.

## Cost per relay

| | 60 relays | 600 | 6,000 |
|---|---|---|---|
| Egress under load, Mbit/s | 855 | 862 | 886 |
| Egress 9 s after the viewers have left, Mbit/s | 1.2 | 2.2 | 2.2 |
| Modelled CPU, s/GB | 2.2 | 2.5 | 3.0 |

The CPU model leaves out ranking, which scans the whole roster for each new channel. While viewers arrived in the first full run, ranking took about 16% of the simulator's own time.

## What fails

- **Recovery when 300 relays stop together.** The live share falls to 99.1% and takes about 15 s to return. The longest outages, up to 28 s, are on small channels. The likely cause is that few honest relays have spare capacity and viewers search long for them; no full-size run was traced.
- **Latency before any relay turns.** At full size the p99 is 1.7 to 2.3 s in the ten seconds after the audience has arrived. The cause is not known.
- **One viewer never received the conflict proof.** Four of its five bootstrap relays were malicious. It did learn of the revocation.
- **Two saved segments were lost.** All five relays that acknowledged each were malicious, which is outside the promise.

## The swarm shrinks after a raid

On `raid.toml`, lengthened to 140 s and with a median stay of 15 s, 5 relays received the raided channel's payloads before the raid and 38 at its peak. Ten seconds after nearly all raiders had left, 6 did. This was not measured at full size.

## Cost of the runs

On a 32-core VM that was shared with other work.

| Scenario | Wall time | CPU time | Peak memory |
|---|---|---|---|
| `gusthaven-60`, 3 threads | 53 s | 2.3 min | 0.7 GB |
| `gusthaven-600`, 14 threads | 2.6 min | 30 min | 7.5 GB |
| `gusthaven`, 3.4 billion events | 20 min | 367 min | 85 GB |
| `gusthaven` at de9e4a4, 3.9 billion events | 36 min | 443 min | 91 GB |
