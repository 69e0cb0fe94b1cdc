# A vouch for a dead primary's recording disputed its standby's show

- **Found by:** a model tester, on real processes.
- **Symptom:** after `gust key vouch --recording`, the standby's saved segments were "disputed", and their fetch exited 3.
- **Cause:** a primary that is cut off records parts that it never releases. A vouched hash that no relay has disputes the segment of that sequence, which is how a vouch beats a thief.
- **Fix:** the command reads the channel's records first. Sequences of a later broadcast of another unrevoked exported key are vouched for only in the file, with a note. A reader cannot tell a standby from a thief, so its rule stays.
- **Test:** `only_the_sequences_of_a_later_broadcast_of_another_unrevoked_key_are_taken_over`.
