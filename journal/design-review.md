# Design review and first use

## Problem

The crates were written in parallel, so one concept could exist several times and the documents could
disagree. The review combined a clone detector, scans for unused dependencies and exports, a comparison
of documented limits with the constants, and following the documents as a new user. The command and
the client library were read closely; the other crates were scanned and read in part.

## First use (real processes)

| Path | Result | Change |
|---|---|---|
| Clean clone, `cargo run --release -- demo` | Ran, but printed a `gust watch` command before `gust` was installed | It prints the path by which it was started |
| `cargo install --locked --git`, demo outside the checkout | Ran | None |
| Debian package: install, demo, relay as the user `gust`, purge | Ran. The packaged README's links were broken | The package keeps the `docs/` layout |
| The README's commands | Pasted together, `publish` started before `network.toml` existed. They also advised revoking for a leaked stream key, which does not help | One terminal per group; `docs/security.md` covers the stream key |
| Three operators on loopback: certify, doctor, grant, publish, watch, fetch, verify, offline denial | The watched and fetched bytes equalled the input. The doctor fails on a network's first relay, and another port needs `--listen` | Both are documented |

The systemd unit passes `systemd-analyze verify`. It was not run under systemd.

## Findings

| Finding | Change |
|---|---|
| `gust status --proof-output` lacked the check that keeps outputs from overwriting a key | Fixed; `no_output_option_overwrites_a_key` |
| `gust fetch` had its own `--only-relay`, which took a browser URL and then reported a DNS failure | One option group for `watch`, `status` and `fetch` |
| The publisher, repair and the fetcher each counted failure domains | `gust_log::count_domains` |
| The fixtures repeated the publisher's key delegation | `gust_log::delegate_key` |
| `gust-net` drew seeds in five ways, and the command had a second wall clock | One module, and `SystemClock` |
| Commands imported options and the authority key from each other, and mixed `Args` with `Options` | Moved to `options.rs` and `authority.rs`; one naming rule |
| Control catch-up was split over two files; publisher delivery mixed pushing with requested copies | One file for each |
| Four unused or misplaced dependencies, six with two version declarations, five unused exports, one dead method | Removed or merged |
| The command's tests allowed dead code, and repeated the revoke, fetch and verify commands | Shared in the harness |
| Exit codes, `gust status` and viewer events were undocumented, and two viewer limits were stale | `docs/command-line.md`; corrected |
| `docs/security.md` lacked limits that other pages state | Gathered by promise |

Crate dependencies point one way, as `docs/architecture.md` states. The installed `gust` is built
without the `fixtures` features and contains none of their symbols.

## Kept

| Apparent duplicate | Reason |
|---|---|
| `gust-check` repeats the viewer's states | The checker must import no product crate |
| `FetchMessage` repeats part of `ArchiveMessage` | A shared type would let proxied messages nest without limit |
| Five in-memory test networks | They script different peers and faults. A shared event loop would be smaller, but would change every seeded test's schedule |
| The publisher, viewer and fetcher each discover relays | They need different things: a storage order with clock samples, a random sample, and holders. They share [what they can](relay-discovery.md) |
| `gust cluster` writes its own HTTP request | One fixed line to its own children does not justify an HTTP client |

`gust-net` has its own TLS record layer and WebSocket framing, although libraries for both exist. They
are on the relay's hot path. This review did not measure whether the gain justifies them.

## The changes after 0.2.0

The product changes were read as a diff, and the fetcher in full. The lab, the checker and the tests
were not read. No Rust dependency was added, and the clone detector found no repeated product logic.

`cargo install --locked --git` and the unpacked Debian package both ran the demo outside the checkout.
Six relays of three operators then ran on loopback (real processes, a shared machine), three times in
each combination below. Each run published 4 MB, revoked the key halfway, and had a viewer and a
fetcher of each version.

| Relays | Publisher | New viewer at the revocation | 0.2.0 viewer |
|---|---|---|---|
| New | New | Stayed `live` | Briefly `revoked` |
| Mixed | New | Stayed `live` | Briefly `revoked` |
| 0.2.0 | New | Stayed `live` | Briefly `revoked` |
| Mixed | 0.2.0 | Briefly `revoked` | Briefly `revoked` |

The watched bytes equalled the input in 11 runs. In the other, both viewers lacked 40 KB at the
revocation and declared a gap, as [expected](revocation-handover.md#limits) of a part in flight; all
4 MB were saved. Each version verified the other's recording of the second half, which equalled the input.

| Finding | Change |
|---|---|
| `gust key revoke` sent its second, higher floor only after the first had succeeded. One dead bootstrap relay of three delayed that by 25 s, and two prevented it | It is sent as soon as the status arrives |
| A submission counted addresses: six relays were reported as seven, and one relay with two addresses met the bootstrap quorum | It counts relay IDs |
| With that count, a network of two domains was reported only at the timeout | Reported at once |
| With one of three bootstrap relays down, a revocation was silent for 25 s | It says what it waits for, and `docs/networks.md` advises five entries |
| Beyond 128 branches a fetch silently omitted the rest, in an order that a thief controls | Branches that three domains received are always retrieved, and an omission has a warning |
| `gust fetch --all-branches --output .` replaced the working directory, so the shell showed no files | An existing directory is filled in place |

One finding remains. With `--all-branches`, each recording contains the control records known when its
chain ended, so it can lack a proof that the fetch found later. `gust verify --network` is unaffected.

## The changes after 0.3.0

A model that wrote none of them read the product changes from `4cfe7a1` through `882b3dc`. It found no panic on
peer input, and no new or changed wire message. Only the first finding was reproduced; the others come from reading.

| Finding | State |
|---|---|
| A restarted publisher endorsed a spool file that had lost its end, although the whole segment was saved. A fetch that reached only substitutes exited 0 with 100,000 of 250,000 bytes | Fixed by `37b0e4d` if the stored state shows later sequences. **Open** for the newest segment, and for a revoked key's |
| Any leaked key that is at least as new as a segment's can endorse a prefix of it, outside its range and after its revocation | **Open** |
| Since `169f036`, a prefix in three domains is returned if two ackers are down and the third accepts a connection but sends no listing | **Open.** It looks the same as a saved fragment beside a malicious relay that sends none |
| An unendorsed, saved fragment is refused once two of its three ackers return with empty disks | **Open.** `--all-branches` saves it |
| Each stored endorsement had its own fsync, so a leaked key could delay the saves of every channel on a relay | `678c51d` syncs once for each batch |
| The queue of shared headers kept a queue for every closed connection, and held headers of unadmitted channels | Fixed by `7565c99` |
| Unverified headers could fill the table of chain-end requests | Fixed by `7565c99`. Replays can still fill one channel's 32 entries |
| Replays of old headers starved and evicted an unconfirmed chain end | Fixed by `7565c99`. Eight older and eight newer replays still evict it |
| The publisher used the highest recent uplink rate, so offers competed with the push after the uplink narrowed | `62aa103` uses the latest rate |

[docs/security.md](../docs/security.md#limits) states each open finding.

### Mixed versions (real processes)

Twelve relays ran on loopback, on a shared machine. In each run the publisher was killed in mid-segment and restarted.
A viewer and a fetcher of each version read the whole stream. All relays were then killed and started in the new
version, `e943d3e`, and both fetches were repeated.

| Relays | Publisher | Result, one run each |
|---|---|---|
| 0.3.0 | 0.3.0 | All six outputs are identical, and include the fragment |
| 0.3.0 | New | The same |
| Mixed | New | The same |
| New | 0.3.0 | The same |

Fork detection in a mixed network was only read, not run.

### Design

These are unchanged.

- Fork comparison is about a third of the files in `gust-swarm/src/live`, and its parts call each other through
  `Context`. It should be a module of its own beside `live`.
- The relay's `unclaimed_ends.rs` and the viewer's `chain_ends.rs` both select the headers that no checkpoint covers.
  They share only their timeouts.
- `StorageEndorsement` has two meanings: store this segment of a revoked key, and this segment ends here. The publisher
  cannot sign the first without the second. They should be separate records at the next wire version.
- `Proof::is_from_identity` recognizes the identity key by its equality with the session key. That rule belongs in `gust-log`.
