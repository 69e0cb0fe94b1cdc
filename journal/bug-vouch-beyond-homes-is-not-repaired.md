# A vouch that full homes had refused never reached them

- **Found by:** a model tester of the operator tools.
- **Symptom:** Three other relays confirmed it. After their disks were replaced, one every 32 s, the fetch exited 3.
- **Cause:** Only relays with segments of a channel ran repair rounds.
- **Fix:** A relay without segments offers the blocks of the statements that it acknowledged, for two minutes and then every two
  minutes. Offering all statements was rejected: each of 24 shard holders would cause a listing of every block in every round.
- **Cost:** Those listings. A shard holder that restarts cannot tell such a vouch from those of its manifests, and stops offering it.
- **Test:** `vouch_on_a_relay_without_segments_reaches_the_homes`.
- **Later:** bug-vouch-stays-beyond-homes.md covers old sequences and restarted shard holders.
