# The release checks of 0.6.0

All ran on real processes, on two cores of a 32-core Xeon whose load was 140 to 280. Compilers and fuzzers shared every core at the lowest priority.
The review against the specifications is [in its own entry](specification-review.md#the-protocols-of-060), and found three bugs.

## Upgrade from 5733399f

| Check | What the earlier release wrote | Result |
|---|---|---|
| `audit/check-stored-data` | Stores, a recording, and a killed publisher's spool with segments that no relay had | Passed |
| `scripts/check-upgrade` | 24 relays' keys, certificates and configuration; a ledger with a grant, a denial and tier sizes; a revocation; identity, session and stream keys; a link; two recordings; a clip; shards | Passed. With every plain copy erased, the old shards gave all 240 pictures |
| The `upgrade` audit, from 5733399f | | Does not apply: its clients are new while its relays are old, and the wire protocols differ. Every publisher exited 1, and no client gave a wrong answer |
| The same, from 0.6.0 to itself | | Passed: 104,622 plays checked, and no viewer left `live` |

The first version of `check-upgrade` deleted the segment files, and the fetch found nothing. So did the earlier release: a store finds its shards by the number of
a segment file. The script now truncates those.

Both scripts passed at ca354186 and again at 829942af.

## Reproducers of earlier bugs

112 scripts, each written for one bug of 58a5a24 or 5733399f, ran against ca354186. They are not in the repository. 106 passed, once their wire client spoke `gust.4`.
None of the other six showed a bug, and each passed once adapted:

| Script's subject | Why it did not pass | Adaptation |
|---|---|---|
| A fragment that 0.4.0 saved | Intended: the fetch after a killed publisher exits 4, and the script read only the output of exit 0 | It reads that output too: 990,000 of 990,000 bytes |
| The default fetch after a vouch | The same | 165 of 165 records |
| Certificates that expire together | Intended: an offline `reissue` exits 4 | `--unlisted drop` |
| Three withholding homes and two crashes | Intended: 15 relays keep six copies, and the set-up expected five | It takes five of the holders. Nothing was lost |
| Repair beside a busy home | Intended: 20 relays keep seven | Five copies on 14 relays, and seven on 20 |
| Non-square pixels | The script measured the `<video>`, and the live picture is a `<canvas>` | It measures that: 1024x576 |

25 further modes of those scripts passed. One more took an uplink's rate; set to the stream's own 2 Mbit/s, it could not save its backlog, and proves nothing.

The whole set was not repeated on the last changes. Six long scripts passed on a debug build of bf173b9c. A seventh, with 30 relays and 38 Mbit/s, failed in its set-up:
the publisher did not exit within 120 s, while nine scripts saturated the two cores and the disk stalled. That run was then stopped. This script and two others passed
on a release build of e159984f.

A show by SRT lasted 75 minutes, past the wrap of SRT's timestamps, and its recording had 45,000 of 45,000 pictures and 71,100 of 71,100 audio frames.

## Fuzzing

Four targets are new: `directory_record`, `directory_request`, `http3_frame` and `output_file`. `segment_store` and `tls_record` compiled, but failed while building their
seeds, which no check but a run shows. Each of the 24 then ran for at least 600 s, on ca354186 or fa10ceb6. Most runs got only about a fifth of a core, so the table has the CPU time too.

| New or changed parser | Target | Seconds | CPU s | Executions | Edges |
|---|---|---:|---:|---:|---:|
| MPEG-TS with H.264, HEVC, AAC and Opus; FLV | `container` | 1,202 | 261 | 1,484,761 | 4,827 |
| Enhanced RTMP, HEVC, AV1, colours | `flv_tag` | 1,202 | 251 | 2,622,684 | 4,862 |
| SRT | `srt_datagram` | 1,204 | 272 | 287,864 | 6,486 |
| WHIP and SDP | `whip_request` | 1,203 | 493 | 210,413 | 16,192 |
| Fragments and CEA-608 | `mp4_fragment` | 1,202 | 360 | 1,441,955 | 3,398 |
| Format changes in files and pipes | `output_file` | 1,202 | 274 | 593,709 | 2,633 |
| HTTP/3 and QPACK | `http3_frame` | 601 | 75 | 5,837,605 | 391 |
| Seed lists, links and addresses | `share_link` | 1,202 | 221 | 1,486,185 | 1,406 |
| Directory queries | `directory_request` | 601 | 119 | 2,860,887 | 1,957 |
| Listings and thumbnails | `directory_record` | 601 | 107 | 3,529,650 | 2,256 |
| Broadcast records and segment indexes | `broadcast_statement` | 1,202 | 365 | 3,775,256 | 1,969 |
| Messages and part deltas | `wire_frame` | 1,203 | 340 | 7,263,654 | 7,525 |
| Segment files, version 2 | `segment_store` | 1,202 | 203 | 266,207 | 3,417 |
| Recordings, version 3 | `recording` | 601 | 99 | 203,890 | 2,678 |
| Running nodes | `state_machines` | 2,535 | 1106 | 11,955 | 48,020 |
| | `clip` | 601 | 168 | 6,988,165 | 2,113 |
| | `control_store` | 601 | 175 | 36,245 | 4,894 |
| | `proof_file` | 601 | 168 | 5,733,274 | 933 |
| | `rtmp_session` | 601 | 145 | 763,617 | 900 |
| | `scenario` | 601 | 107 | 515,818 | 4,404 |
| | `spool_file` | 601 | 146 | 227,876 | 2,005 |
| | `tls_record` | 601 | 189 | 262,338 | 4,310 |
| | `toml_file` | 601 | 146 | 2,424,614 | 4,311 |
| | `websocket` | 601 | 135 | 2,458,144 | 578 |

There was no finding in Gust. `http3_frame` found that an overlong QPACK integer overflows a shift in `wtransport-proto` 0.7.2. A release build wraps it, which garbles
only that client's header, so the target builds that crate without overflow checks.

Not fuzzed: WebRTC's media path, which is str0m's and follows the stream key; QUIC, which is quinn's; and the dashboard's requests, which axum and serde parse.
`state_machines` is far from saturated: its 1,334 seeds alone take 285 s of CPU.

## Limits

128 constants that bound a size, count or rate are new. Tests were added for 19 that bound what a peer, an encoder or a long show can add: in
records, indexes, listings, leases, offers, registrations, witness queries, name lookups, unspread segments and Opus packets. The limits of SRT, WHIP, MPEG-TS
and the directory's API had tests. About 75 others are not named by any test, and were not checked one by one. Most are batch sizes and paces. Among those that bound
memory, no test was found for a relay's 400,000 records, a witness hop's 128 senders, a viewer's 1,024 pauses, or HEVC's 128 parameter sets.

## Files as people save them

| File | Variants | Result |
|---|---:|---|
| Seed list | 23 | CRLF, mixed line ends and trailing spaces are read. A list with a changed first line, or with bare CR line ends, is ignored |
| Network file by URL | 28 | The same result, or an error with the cause |
| Membership snapshot | 26 | Likewise |
| RTMPS certificate | 11 | The same result, except for an empty file |
| SDP offer | 11 | Bare CR and trailing spaces get 400 |
| Dashboard action | 39 | Accepted, or 400 or 422. 3 MB get 413 |

## Outside the checkout

| Check | Result at fa10ceb6, and for the first two also at 829942af |
|---|---|
| `cargo install --locked --git URL gust` | Its demo listed four channels, served the front page, and played without a gap |
| `scripts/build-deb`, then `dpkg -i` and `--purge` on overlays of `/usr`, `/etc` and `/var` | The same. The purge keeps `/etc/gust`. The systemd unit was not started |
| `cargo run --release -- demo` in a fresh clone | The same |
