# Fuzzing

**Problem.** Relays, viewers and publishers parse bytes from untrusted peers and damaged disks. A
target that only looks for panics in random bytes stops at the first signature or checksum.

**Design.** `scripts/fuzz` runs the targets in `fuzz/` with libFuzzer and overflow checks, and no
sanitizer. Each target generates valid seeds, and fails at start if one is rejected. Three need more
than seeds to get past a check:

- `tls_record` completes a handshake and encrypts the input, so the plaintext parser sees it.
- `segment_store` recomputes the checksums of half of its inputs.
- `state_machines` runs six relays, a publisher and two viewers for 8 virtual seconds. The input
  drops, reflects, inserts and edits their messages field by field, and can sign an edited header
  again. Replaying a mutated transcript into one node was not built: most of its bytes are
  signatures. The price is about 30 executions a second, so this target is the least saturated.

**Results.** Real processes, one per target for 600 s, on a shared machine at twice its core count.

| Target | Checks, beyond the absence of panics | Executions | Edges |
|---|---|---:|---:|
| `wire_frame` | Round trip | 31,075,924 | 2,813 |
| `state_machines` | With an honest signer: only published parts play, in order, and nobody marks the channel | 20,336 | 20,253 |
| `share_link` | Printed links, contacts and keys parse again | 10,713,474 | 664 |
| `toml_file` | Round trip of six file types | 7,594,172 | 4,531 |
| `proof_file` | Only the signed proof verifies | 22,232,680 | 617 |
| `recording` | Only signed parts, in order | 3,660,950 | 1,313 |
| `segment_store` | A read yields the stored parts or an error | 158,227 | 1,362 |
| `spool_file` | Recovery yields a prefix of the signed parts | 1,952,422 | 1,047 |
| `websocket` | The payload is independent of read boundaries | 6,541,665 | 538 |
| `tls_record` | | 977,049 | 4,515 |
| `scenario` | | 4,265,079 | 4,673 |
| `rtmp_session` | The events are independent of read boundaries | 2,052,262 | 721 |
| `flv_tag` | Every emitted fragment reassembles | 4,015,821 | 2,312 |
| `mp4_fragment` | | 7,743,649 | 842 |

Four more `state_machines` processes shared that corpus for 420 s each. They added 47,229 executions
and reached 20,403 edges.

**Findings.** One. `share_link` failed within 25 s: the contact `ID@a@host:1` kept an `@` in its
address, and a link omits the ID, so the printed link did not parse. Addresses in contacts and in
relay advertisements now follow one rule. The table shows the run after that fix.

The defects in [the specification review](specification-review.md) were found by reading. None of
them panics, and no target checks the properties that they broke.

**After the change to `gust.2`.** The targets that reach changed code ran again for 600 s each at
6ac7e67, with no finding. `state_machines` gained seeds for raid notices, endorsements and checkpoints.

| Target | Executions | Edges |
|---|---:|---:|
| `wire_frame` | 35,404,673 | 3,017 |
| `state_machines` | 24,212 | 22,925 |
| `share_link` | 6,466,940 | 771 |
| `toml_file` | 10,640,859 | 4,375 |
| `proof_file` | 32,959,891 | 617 |
| `websocket` | 7,078,029 | 543 |
| `tls_record` | 1,312,007 | 4,534 |
| `scenario` | 4,671,625 | 4,566 |

**At dd16687.** All 16 targets ran for 600 s each on a loaded machine, with no finding. So did they at f58ca2e.

| Target | Executions |
|---|---:|
| `clip` | 28,346,602 |
| `control_store` | 145,147 |
| `flv_tag` | 2,509,245 |
| `mp4_fragment` | 1,327,743 |
| `proof_file` | 23,739,146 |
| `recording` | 5,266,714 |
| `rtmp_session` | 3,088,646 |
| `scenario` | 4,945,646 |
| `segment_store` | 504,458 |
| `share_link` | 3,893,782 |
| `spool_file` | 831,149 |
| `state_machines` | 15,413 |
| `tls_record` | 1,045,487 |
| `toml_file` | 7,839,627 |
| `websocket` | 13,310,083 |
| `wire_frame` | 12,037,386 |

[The runs for 0.6.0](release-0.6.0.md#fuzzing) cover 24 targets.

**Not covered.** The key file types private to the `gust`
binary (they use the parser of `toml_file`), and the lab's host lists, fault files and trace filters.
