# Where the time goes

## Questions

1. The whole target (6,000 relays, 1.5 million viewers, 3 Tbit/s) fits only in the simulator. What are its tails, and what causes them?
2. No run has had more than 1,000 real relays, and 6,000 need over 150 GB, which one machine lacks. Does a real roster of 6,000 start,
   keep its leases and flood its records, and do joins, a raid, a fork and a revocation then take what the simulator predicts?
   `scenarios/machines-6000.toml` needs 100 machines of four cores. A tenth of it runs first, to check the size.

## A tenth, at 100 relays for each four cores: collapse

Real, 21c130a5, one run: 600 relays on six machines, 30 channels, 500 viewers and a raid of 1,500, with 5 KB segments. The simulator passes it.

| Time, s | Relay machines busy | Relays, user + kernel | Tunnels | Packets a second, each machine | Connections, each machine |
|---|---|---|---|---|---|
| Joint start (22 s) | 99% | 64% | 9% | 38,000 | 4,400 |
| 5 to 15, audience arriving | 59% | 23% | 16% | 49,000 | 6,500 |
| 15 to 25, steady | 75% | 34% | 16% | 67,000 | 11,700 |
| 30 to 35, raid | 97% | 44% | 18% | 123,000 | 21,700 |
| 60 to 70 | 98% | 45% | 18% | 124,000 | 33,400 |

The guess that machines cost what the viewers cost was wrong. At 22 s, relays received 65,000 messages a second, of which 1,000 were parts. Fork
comparison was 25,000, pings and their answers 19,000, and the overlay's digests 8,600. Once the machines were full, pings rose to 43,000 a second and
handshakes doubled, and nothing recovered: the live share was 31%. A relay that shares its machine is late without being busy itself, so it refused little.
