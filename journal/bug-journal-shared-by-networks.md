# Vouches went to the wrong network

- **Found by:** A model tester (trust).
- **Symptom:** After a kill on network A and a run on B, A lost its saved segments at a revocation, and a fetch on B failed.
- **Cause:** The spool was per network, but the journal and its mark of stored vouches were per channel.
- **Fix:** The journal is `journal-NETWORK`. That of 0.5.0 is never changed, and is also read for each network that has a spool in
  the directory.
- **Also considered:** Renaming the old journal. With several spools nothing says which network it belongs to.
- **Cost:** `read_journal` takes the network. The old journal, at most 5 MB, stays.
- **Test:** `a_journal_is_read_only_for_its_network_also_if_version_0_5_0_wrote_it`.
