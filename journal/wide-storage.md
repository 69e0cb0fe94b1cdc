# Wide storage

## Problem

Three homes store correctly and withhold once the other two crash. With a fifth of the relays colluding, 5.8% of channels have such homes. The goal was under one channel in 100,000, within five times the stream's size, and with no more upload while the homes are honest.

## Plain copies or a code

Calculated: each relay colludes with probability 0.2, and the worst two honest relays crash. A block counts as spread with three shards missing, so the last column takes three more honest holders away.

| Beside the five homes | Further size | Channels that can lose a segment | With three shards missing |
|---|---|---|---|
| Nothing | 0 | 5.8e-2 | |
| 3 plain copies | 3 | 1.2e-3 | |
| 6 plain copies | 6 | 1.9e-5 | |
| 7 plain copies | 7 | 4.5e-6 | |
| 8 of 16 shards | 2 | 1.3e-4 | 5.6e-3 |
| 12 of 24 shards | 2 | 1.9e-5 | 9.1e-4 |
| 10 of 24 shards | 2.4 | 6.7e-7 | 7.8e-5 |
| **8 of 24 shards** | 3 | 1.3e-8 | 3.8e-6 |

Plain copies need seven more, which is over the budget, so they were tried (`ffdcc82`) and removed (`a6f6953`). The code is Reed-Solomon from `reed-solomon-simd`.

## Releasing plain copies

With five plain copies the total was 8.09 times the stream. Homes now release the surplus once a block is spread, which leaves 4.35 (real processes, 8 MB). That change weakened two guarantees, and neither was noticed at first.

**The table above assumes five copies.** Recalculated for the worst block, when a colluding home spreads it and chooses which honest holders get no shard:

| Plain copies that stay, with 0, 1, 2 and 3 shards missing | Channels that can lose a segment |
|---|---|
| 5, 5, 5, 5 | 3.8e-6 |
| 1, 2, 3, 5, with homes taking turns: the first rule | 2.0e-5 |
| 1, 2, 5, 5, with homes taking turns | 1.2e-5 |
| **1, 2, 5, 5, where the pair is always the same** | 8.9e-6 |

The sum is over the 32 patterns of colluding homes and the binomial number `H` of honest holders. With `m` shards missing and `k <= 2` honest keepers, a block can be lost if `H - m - (2 - k) < 8`.

**Release ignored failure domains.** The audit put 22 of 26 relays in one domain and erased it 160 s after the save. Two of three channels lost saved segments that 0.4.0 kept. A home now releases only if ten confirmed shards lie outside the two largest domains. A network of three domains therefore stays at eight times. Shard repair still ignores domains.

Afterwards, on 30 real relays, fetches took 0.07 to 0.18 s and rewinds started in 0.06 to 0.13 s, also with every plain copy and three holders destroyed. In `wide-storage.toml`, simulated seeds 1 to 4 lost no audited segment. **Rewinds there started in 2.3 to 2.8 s at p99**, against a goal of 2 s, with two fifths colluding.

## Decisions

- **A home encodes.** Uploading shards would triple the publisher's upload. The encoding is deterministic, so the publisher signs the Merkle root and a home reproduces the shards. The publisher uploads shards only after every home has failed to.
- **Only first-hand failures excuse a holder.** A colluding home could otherwise report the honest holders as dead.
- **Holders rebuild.** A client that reads shards needs eight connections and the decoder's tables in WebAssembly. A holder instead lists the segments as its own and rebuilds on request. Clients verify them as always, and did not change.
- **Blocks span segments.** A manifest and 24 receipts for each segment would cost more than a small stream.

## Results

Real processes, 30 relays on one busy machine (`cargo test -p gust --test cli wide_storage -- --nocapture`). Shards took 3.05 times the stream.

| Loss | Fetch | Start of a rewind |
|---|---|---|
| Every relay with a copy, and three holders | 0.14 to 0.20 s | 0.12 to 0.15 s |
| The same, after revoking every key | 0.08 to 0.10 s | 0.09 s |
| All but eight holders, and those restarted | 0.13 to 0.21 s | 0.13 to 1.0 s |

Simulated: `scenarios/wide-storage.toml`, seeds 2 to 13, with 12 of 30 relays withholding later and two homes of one channel destroyed.

| | Fetches that failed | Seeds with a loss | Bytes sent by relays, at 5 viewers per channel |
|---|---|---|---|
| Five plain copies | 69 of 7,208 | 4 of 12 | 1.38 GB |
| With shards | 0 of 7,208 | 0 of 12 | 2.87 GB |

That agrees with the calculation (32% and 0.1% for one channel with two crashes), but is too small a sample to confirm the rare case.

## What failed

- The publisher first withheld its own uploads while it considered itself cut off. That is also how it looks when all homes are destroyed, so the block was never spread. It now needs only three domains in reach.
- The simulator elides signatures, so parts decoded from shards did not verify and the first run lost 3% of its fetches.
- After an outage, refused blocks went from home to home 20 times a second. They now pause.
