# Removing one of two authorities dropped records of the other

- **Found by:** A model, by reading the code.
- **Symptom:** One authority denied a channel, and a second one overwrote that record. Once the second was no longer listed,
  the register was empty and the channel admitted. Grants and tier sizes were lost in the same way.
- **Cause:** Memory and `control.redb` held one record per register.
- **Fix:** The database key includes the signing authority, and the record set keeps each authority's newest superseded
  record, in either order of arrival. Neighbours exchange those in the pages of ungranted floors, so they outlast lost disks.
  Putting the authority in the register's key would have changed the digests, and broken a rolling upgrade.
- **Cost:** One more record for each register that two authorities have written. A record that an earlier version has
  already overwritten stays lost until `gust network reissue`.
- **Tests:** `membership::removing_an_authority_restores_the_denials_that_it_had_overwritten` on real processes, and
  `a_superseded_record_reaches_an_empty_relay`.
