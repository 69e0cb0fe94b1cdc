# The log format

## Problem

A viewer must verify a 200 ms part from an untrusted relay at once, detect a splice, and turn two
rival parts into a proof that anyone can check. Relays verify before forwarding, so the cost is
paid at each of up to seven hops.

## Sources read

- **C2PA 2.5, section 15 "Live Media"** (`c2pa-org/specifications`). One method puts a manifest in
  each segment and links it by `previousManifestId`, a `urn:c2pa:` name. A name is not a hash: a
  thief can sign another predecessor with the same name. The other method signs a
  `segment-info-map` (sequence number, hash, manifest ID) with a session key and has no backlink.
  Session keys have `minSequenceNumber`, `createdAt` and `validityPeriod`, and no maximum sequence.
- **S2PA** (`darobin/dasl.ing`, `s2pa.src.html`). It adds secp256k1 and a self-signed certificate
  made from a DID to C2PA, and nothing else. Verifiers do not enforce validity windows, and low-S
  signatures are only encouraged. It has no delegation, order or revocation.
- **Hypercore** (`holepunchto/hypercore`, `lib/caps.js`). It signs 112 bytes: a namespace, the
  manifest hash, a Merkle root, the length and a fork counter.
- **C2SP `tlog-witness.md`**. A witness must check and persist a checkpoint atomically.
- **Ethereum's gossip rule for proposer slashings**. Two signed headers are the proof, and a node
  forwards only the first valid one per proposer.

## Options

| Option | Why it lost |
|---|---|
| C2PA manifest per part | No hash link, no revocation of one key, no notion of a fork, and tied to BMFF or RTMP, while `--input` carries any bytes |
| C2PA segment info | Same gaps. With no upper sequence bound, a thief can sign far ahead |
| Merkle log | Proves ancestry across a gap, which no promise needs, and adds a path to every part. A fork counter makes a rewrite legal for whoever holds the key |
| One signature per one-second segment | Every hop waits for a whole segment: seven hops cannot meet 1.5 s |
| Witness quorum before play | Prevents forks instead of detecting them, but adds a wide-area round trip to every part |
| **Signed, hash-chained header per part** | Chosen |

Taken over: short-lived session keys (C2PA), `did:key` identities (S2PA), a tag per signed type
(Hypercore), two headers as a proof and one proof per signer (Ethereum).

## Decisions inside the format

- **Each part carries its delegation, and keyframes and parts 0 carry the codec init.** Sending them
  once per connection would save 146 bytes of a 50 KB part (0.3%). It would also give every
  connection its own state: one shared buffer could not serve all viewers, and a queue that drops a
  message could make later ones unverifiable.
- **The hash covers re-encoded content.** LEB128 has non-minimal encodings. Hashing received bytes
  would let a relay make one header look like two.
- **The verifier's cache compares signature bytes as well as content.** Keyed by content alone, a
  relay that had seen a header would accept, forward and store the same header with a broken
  signature. `no_mutated_encoding_verifies_even_with_the_original_cached` covers this.
- **The backlink holds a position, and the broadcast ID its first sequence.** A reader can then name
  the exact missing range, and tell an unpublished range from a withheld one, from signed data.
- **Score = uniform draw / weight**, not `-ln(u) / weight`. It needs no fixed-point logarithm, and
  the two agree for the lowest scores. With 300 relays and 4,000 channels, a tenfold weight gets
  between 9 and 11 times the homes (`homes_follow_weights_up_to_the_cap`).
