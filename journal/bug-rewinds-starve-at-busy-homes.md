# Rewinds of a popular channel wait for over 10 s

- **Found by:** the simulation of the whole target, on seed 707.
- **Symptom:** two rewinds played nothing for 13 and 15 s, while their honest holders sent `Busy`.
- **Cause:** segments starved in the lowest send queue of relays that live viewers filled. The viewers then asked up to six holders to rebuild them from shards.
- **Fix:** readers count toward a relay's load and take turns from 85%, and a viewer adds one rebuilder at a time. [The options and their numbers](rewinds-share-the-uplink.md).
- **Test:** `many_rewinds_play_without_filling_the_uplinks_with_rebuilds`.
