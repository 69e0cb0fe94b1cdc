# Drafts and leads without an outcome

Each draft is in the history, and the next commit removes it.

| Commit | Content | Why it is removed |
|---|---|---|
| 6e5d915 | Reserve links: isolated viewers fell from 3 to 1 over 12 unseen seeds (simulated) | `step_down_in_quality_waits_for_a_keyframe` got 99.970%, through [hedges on a shrunk link](bug-partition-isolates-viewers.md) |
| 1dd85ac | A save deletes the incomplete spool files before it, so that a restart [does not report them as lost](bug-restart-reports-saved-segments-as-lost.md). It passed one run on real processes | It deletes files, fixes only part, and had no tester. Its tests were not seen failing |

## Leads of model testers, seen once or only read

- Two pinned fetches exited 1 as busy after 21 and 30 s, possibly because a refused connection does not mark the holders behind it. An isolated attempt passed.
- With four homes restored from a backup and the fifth down, which is beyond the promise, a default fetch exits 0 and calls saved segments "not stored". `--from` says unreachable.
- After a takeover or a lost spool, a rolling restart and two crashes make a range fetch exit 1 over an unsaved segment ([storage.md](../docs/storage.md)).
- After an overload and a partition, five status queries said `offline` while the publisher was signing. Viewers were stalled too.
- For seconds after a partition, `gust status --only-relay` gave a head below saved segments.
- With two crashed relays, one complete fetch took 17.8 s.
- If the standby wins an identity fork, a rewind drops part 0 of its first segment as `broken_link`. `gust verify --network` accepts the loser's recording.
- A publisher remembers a lost tail only in memory, and a relay forgets a block that it could not write to a full disk.
- Relays keep only a channel's newest raid notice, in memory. A viewer whose outage covers two raids may take another path than live viewers.
- A revocation of an older key may cancel the pending raid of an HLS rewind. Its replay may drop a raid of the session's first 2 s.
- A pipe or HLS viewer with `--from` skips later outages, with a gap, once it has caught up.
- Some gaps after raids have the wrong reason or cover no video, and Chromium counted two gaps for one change of broadcast.
- Deferred fragments of a late rendition have no age check when their track recovers.
- `gust network reissue` against relays that all run 0.5.0 says that none is reachable.
- `eight_shards_suffice_after_every_holder_crashed` failed twice on an overloaded machine with "the relays are busy", the error of a status query's timeout.
  26 further runs passed, ten of them at once on four cores. The cause was not found.
