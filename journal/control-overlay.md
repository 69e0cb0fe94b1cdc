# The control overlay

## Problem

Every relay must hold every channel's floor and proof within 10 s, although a fifth of the relays
drop them. A relay that returns with an old or empty disk must learn what it missed before it
serves, at a cost that follows the difference.

## One map of registers

Revocations, proofs, grants, denials and roster entries all reduce to "keep the highest version of
this key". One flood, one digest and one store serve all five. Digests cover keys and versions, not
record bytes: a stolen key can sign unlimited distinct proofs of one serial, and none of them is an
improvement, so none is verified or forwarded.

Denied channels' records are still stored. Refusing them would make the set depend on whether the
denial came first, and two honest relays would reconcile forever.

## Reconciliation

| Option | Cost for one differing record among 90,000 | Verdict |
|---|---|---|
| Send every key and version | 3.5 MB per link (calculated) | Too much |
| Per-neighbour log with a cursor | One record | Needs state per neighbour, and is lost with the disk or the neighbour |
| Invertible Bloom table | Under 1 KB (calculated) | Needs an estimate of the difference, and a second protocol for an empty relay |
| **64-ary hash tree, two levels** | Three round trips, about 3 KB (calculated) | Chosen |

Measured in memory with two links between two relays: one differing record costs 4,572 bytes in a
set of 100 and 4,708 in a set of 10,000.

Leaves are hashed, not XORed: a channel's owner chooses its floors and could cancel XOR terms.
The tree is copy-on-write, which lets 6,000 simulated relays share one.

An empty relay pulls from all neighbours at once, each in its own random order, and compares a
bucket's digest again just before asking. They share the work with no scheduler, and a neighbour
that stalls holds up nothing.

## When is a relay caught up?

"Three domains answered" is not enough: a relay that withholds records has nothing to send and
finishes first. The rule is all dialled neighbours, or a grace period that restarts with each new
record. After a pause only answers to new queries count, since buffered digests may predate the
revocation.

## Measurements

`cargo bench -p gust --bench catch_up`: real processes, on a machine with a load average of 24 of
32 cores. An emptied relay on one core pulls the worst case of 30,000 channels (a grant, a
revocation and a proof each: 150,000 signatures).

| Run | `gust status` of one channel | Whole set | Resident memory |
|---|---|---|---|
| 1 | 2.40 s | 7.55 s | 81 MB |
| 2 | 2.56 s | 8.15 s | 81 MB |
| 3 | 2.39 s | 7.61 s | 81 MB |

That is 50 microseconds per signature, all work included. Batch verification was not tried: it
accepts some signatures that the strict rule rejects, and relays and viewers must agree on every
proof.

## Failures

- redb refuses every write after one I/O error until it is reopened, so one full disk would have
  stopped acknowledgements until a restart. The store now reopens after a failed write.
- A corrupt database stopped the relay from starting, although its peers hold every record. It is
  now set aside (`a_relay_with_a_corrupt_control_database_catches_up`).
- On 1,000 saturated machines a revocation reached no relay in 30 s, and one relay dialled about
  7,000 times. By its constants, a relay whose handshakes all exceed the 2 s timeout searches at 32
  dials a second, which adds to the load. The search now has a budget, after which it dials twice a
  second and waits 10 s. Half of a revoker's attempts also wait 15 s instead of 5 s. Neither change
  has been measured under that overload.

## Overload

Limiting dials was not enough. A relay also closed every link after 3 s of silence, and no replacement
finished in its 2 s, so an overloaded network lost its overlay and the records queued on it. A link that
times out now stays open for 60 s while it is replaced.

The first version closed the old link once its replacement was established. With every input queued for
12 s, that discarded records in transit. The older link now wins if it recovers. In memory, with input
queues of 4 and 12 s, a revocation crosses 60 relays in three queueing delays
(`records_cross_overloaded_relays_in_three_queueing_delays`).

## The roofline of a catch-up

One signature check took 47 microseconds, so 150,000 take 7.1 s: 93% of the 7.6 s above. Only a cheaper
check adds slack. Real processes, three runs each, one variant after another, on a shared machine whose
load average fell from 59 to 26 meanwhile:

| Check | Microseconds, best of 41 | Whole set |
|---|---|---|
| `verify_strict` | 47 | 13.5, 12.5, 11.6 s |
| The same rule without decompressing `R` | 41 | 11.6, 10.4, 10.8 s |
| That, with the AVX-512 backend of curve25519-dalek | 27 | 7.6, 7.6, 7.4 s |
| aws-lc | 32 | Not tried: browsers would run another implementation of the rule |

## A catch-up without AVX-512

A channel has five signatures: one on the grant, one on the revocation and three in the proof. None was checked twice. A profile of the AVX2 build on a busy machine gave 9.1 CPU-seconds: 61% in scalar multiplication, and 15% in the field exponentiations that decompress a key and compress the result. So 150,000 checks cannot take less than about 6 s there.

| Option | Result |
|---|---|
| Precomputed tables for the authority key | 39 µs for the multiplications instead of 41. The library's tables are constant-time and not vectorized |
| Half-width scalars, with each key's multiple by 2^128 cached | 32 µs, plus 17 µs for each key. Most keys sign twice, so only the authority gains. Not worth our own verification equation |
| **A cache of decompressed keys** | Three of five decompressions: 4% by the profile, and within the noise below |
| **Cleared proofs verified after the catch-up** | 60,000 checks before the relay is ready, instead of 150,000 |

Skipping cleared proofs outright would leave every bucket's digest different, so all 16 neighbours would send them. They go into a copy of the tree that only reconciliation reads.

Real processes, built with `RUSTFLAGS=" "`, on a shared machine of 32 cores. The variants ran one after another, three or six runs each.

| Build | Load average | Ready, every proof cleared | Ready, every channel compromised |
|---|---|---|---|
| Before | about 57 | 10.5, 10.4, 10.1, 9.6, 10.0, 10.2 s | Not run |
| Both changes | 54 to 32 | 4.7, 5.5, 5.8 s | 9.2, 8.4, 9.2 s |
| Before | 21 to 25 | 8.0, 9.4, 8.1 s | 8.6, 8.6, 8.4 s |
| Key cache | 25 to 42 | 8.2, 7.8, 8.1 s | 8.9, 8.3, 8.2 s |
| Both changes | 42 | 5.5, 6.4, 5.2 s | 8.8, 8.5, 7.8 s |

The total work is the same, and the change has costs: the last cleared proof is verified and stored after 26 to 28 s, and resident memory rises from 83 to 105 MB. If all 30,000 channels are compromised at once, nothing can be postponed, and the margin stays small.

## Bounded recovery

After a pause of all relays, each sent `GetChannel` to all 16 neighbours for every channel that a stalled peer named:
640 requests and 640 answers each way in one second with 40 channels, against 330 messages a second in health
(a lab run). The digests were equal, so none of it helped. Channels are now fetched ahead only once 16 answers have
brought new records.

A relay that is itself late no longer expires links, so a starved network starts no search. Substitutes are
charged to the relay's one retry budget, and redials have full jitter.

Two of the overlay's own limits stay. The shared budget allows at least 24 retries a second, which suits messages and not
handshakes: an isolated relay would spend all of it for ever, so a long search still slows to two dials a second. And the
eight hash-chosen neighbours are redialled even on an empty budget, since live retries could otherwise keep a
revocation from crossing a healed partition.

The jitter exposed a fault: a ban closed one link to the offender and left the other open. It now closes both.
