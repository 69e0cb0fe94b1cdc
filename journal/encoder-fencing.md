# Fencing encoders with a quorum lease

## Problem

Timers decided who may publish: a standby waited 5 s, a returning primary waited 1.5 s for a relay that knew the head, and claimants took turns
of 2 to 8 s. Each fix moved the race. In a seeded mix of eight faults (kills, restarts, pauses, partitions, ends and revocations) on a primary
with one or two standbys, 62 of 191 seeds released one sequence from two broadcasts (simulated).

No design keeps all of an automatic takeover, streaming in a minority, and no fork. Only encoders that know of each other now give up the second.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A lease at three of the five homes | Two quorums can share one home, and a fifth of all relays may lie |
| The standby registers a broadcast record, and the primary keeps reading the records | Needs no new message. But the first sequence must be chosen before the registration, so each failed attempt lists a show that never was |
| Exclusive leases that relays grant or refuse | Liars could stop a running encoder by refusing, and an unsigned "another encoder had it" would make it discard its backlog |
| The standby signs promises not to start before some sequence | Bears any number of liars while the standby runs, but still needs a quorum once it is silent. Two mechanisms |
| **Relays note renewals, and store a signed takeover only while they have none of another encoder** | Chosen |

## Design

- A waiting encoder sends a signed notice through its homes. A relay cannot invent one, so it cannot impose a quorum on a streamer without a standby.
- A live encoder renews each second at the first 20 relays. Any 11 answers let it release headers for 3 s from the request. A relay cannot refuse, only stay silent.
- Who those 20 are comes from their own answers: see [bug-stale-registrars.md](bug-stale-registrars.md).
- A starting encoder first asks whether a quorum is free of other leases, so that an attempt in a minority leaves nothing behind. It then signs its first sequence,
  and starts if 11 relays have stored that before the sequence is over. A relay holds a lease for 5 s: 3 s of use, 1 s for that segment, and 1 s for clock error.
- The quorums share a relay, so either the renewal prevents the takeover, or a later renewal returns it. The encoder then yields as it does to a record.
- Relays keep this in memory. One that restarts stores no takeover for 5 s, and a renewal after a lapse also reads the durable records.
- A relay of 0.6.0 is asked for those records instead. Its answer still shows which side of a partition has the majority.
- The claims at the homes remain. For such encoders they only decide who tries first.

## What failed

| Attempt | Failure |
|---|---|
| A lease of 4 s, with the takeover stored before its first sequence began | On paper, up to 1 s more for each takeover. Allowing the current sequence needs one more second of lease, which the standby's own 5 s hide |
| Restarting the check of the gate at each answer with a takeover | A returning encoder never finished the check, and stayed live without sending (2 of 200 seeds) |
| Remembering a standby for one minute after a restart | A fork in seed 905 of 2,000. It is now ten minutes |
| Keeping a channel's last four takeovers | A fork in seed 1763: an encoder was cut off before its first record, and four takeovers later its predecessor returned. It is now 32 |

## Results

After the last fix, none of 3,000 seeds forks, and each ends with one encoder streaming (simulated, 10,025 broadcasts, 3 to 24 relays). In three quarters
of them a fifth of the relays are absent or lie. Seeds 2,000 and above were not run before. `FENCING_SEEDS=3000` repeats this, and the test suite runs 26.

| Time from a kill to the standby's first part | Timers | Lease |
|---|---|---|
| Real processes, 9 relays, four takeovers | 5.13 to 5.15 s | 5.14 to 5.20 s |
| The same, half or all of the relays on 0.6.0 | | 5.12 to 5.20 s |
| Simulated, 25 relays, ten seeds each with all present, a fifth absent and a fifth lying | 5.1 to 5.4 s | 5.1 to 5.5 s |

## Costs and limits

- An encoder with a standby keeps up to 20 more connections, with one request a second on each. Its restart waits out its own earlier lease, at most 5 s.
- It is off the air without 11 of the first 20 relays: for 0.26% of channels if a random fifth are absent, and 14% if a fifth of the rest stay silent too (calculated).
  The standby's signed promises would remove that while the standby runs.
- Liars that span a partition can give both sides a quorum, as for records. The seeds have no such liars.
- An encoder that stores a takeover and dies makes the cut-off primary set its backlog aside from that sequence on.
- A takeover without a record is lost if the relays that the quorums share restart, or after 32 later ones.
