# Where the time goes

## Questions

1. The whole target (6,000 relays, 1.5 million viewers, 3 Tbit/s) fits only in the simulator. What are its tails, and what causes them?
2. No run has had more than 1,000 real relays, and 6,000 need over 150 GB, which one machine lacks. Does a real roster of 6,000 start,
   keep its leases and flood its records, and do joins, a raid, a fork and a revocation then take what the simulator predicts?
   `scenarios/machines-6000.toml` needs 100 machines of four cores. A tenth of it runs first, to check the size.
