# `gust relay leave` counted relays, not the holders of each segment

- **Found by:** three model testers, on real processes.
- **Symptoms:** it never ended beside a full home, or with under five storing relays. It exited 0 with four copies if a home's certificate was about to expire.
- **Cause:** it required five complete entries in a list of targets. A full relay was a target and never complete, relays without storage were required, and a second search for expiring certificates repeated entries. A successor also answered "complete" while it lacked vouches, indexes or a branch.
- **Fix:** a round splits the inventory by what the full relays lack, and counts distinct holders that outlast the retention for each part. A successor tells a relay without ranks "complete" only once a listing has shown nothing new. If all other relays refuse for 30 s, the command says so and exits 1.
- **Tests:** the `handover_*` tests in `gust-testnet/tests/archive/handover.rs`.
- **Cost:** a handover can take one more round of 10 s.
