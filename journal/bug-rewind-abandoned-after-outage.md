# A rewind gave up after its own outage

- **Found by:** a model tester (clients).
- **Symptom:** After a 15 s pause of all relays, a rewind skipped to the live edge, or hung if the broadcast had
  ended. The browser player did the same.
- **Cause:** The give-up timer ran through the outage. The first message from any relay then settled the search, and
  everything that remained was final.
- **Fix:** `HoleTimer` counts only time in which the viewer runs, the search is conclusive and later video exists. A
  search is conclusive if a home quorum answered, the holders are not overloaded, and silent relays and failed
  claimants span under three domains. A skip ends at the next saved or held part, and a lost end marker becomes a
  gap that ends the session. Cost: with three domains silent, a lost segment holds up later video for up to 5
  minutes instead of 10 s. Without that bound three colluders could hold it for ever.
- **Attempts:** The first version trusted "never published" from a successor in mid-broadcast. The seeded test
  showed it skipping a spooled broadcast, so only the link of a first part now counts.
- **Test:** `rewind_continues_after_an_outage_of_every_relay`,
  `lost_end_of_a_broadcast_becomes_a_gap_and_the_session_ends`, and the seeded
  `output_equals_the_archive_after_random_faults`.
