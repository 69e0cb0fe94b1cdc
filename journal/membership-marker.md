# Telling a lost disk from a new network

**Problem.** If every relay on one side of a partition restarted with an empty disk, they knew only each other, were a majority of that roster,
and confirmed an empty list of shows: 10 of 2,000 model seeds (simulated). Restored backups could do the same.

A new network and a wiped side have the same keys, certificates, configuration and disks. No rule on those can separate them, so something has to be stored elsewhere.

| Option | Result |
|---|---|
| A network is founded only by most, or all, of its bootstrap relays | Rejected. A side that has them still founds one, and a new network with one dead bootstrap relay never starts |
| The certificate says that its relay founds the network, or when it was issued | Rejected. Founders lose disks too, and a network may start weeks after its certificates were signed |
| `gust relay init` puts a "new" file into the data directory, as some databases format theirs | Rejected. An operator who moves `data_directory` before the first start loses it, and a new network would wait for a day. It detects no backup |
| An option to found a network | Rejected. It stays in the unit file, and no person should have to act |
| **The relay writes a marker beside its key** | Chosen. It costs a writable directory, and one small write for each renewal |

## What ends the wait

- **First idea: the relay's own lease comes back.** That fails for a larger side that renewed during the partition, since nobody else has those leases. So
  the lease of any relay that was a member at the marked time counts too. Relays that wait sign no lease, so they cannot vouch for each other, and a
  newcomer's lease began too late.
- **The roster is not enough.** It arrives within a round trip of the healing, and the wiped relays had already "caught up" on broadcast records with one
  another. An answer to a comparison now says whether it is partial, and a recovering relay counts only the others.
- **A network that loses every disk** should not wait for a day. The marker counts the relays, and each that has lost its state signs a new advertisement. Counting only
  ranked relays was wrong: a larger side that had let the other lapse took itself for the whole network.

## Three model seeds that failed after their faults

| Seed | Cause | Change |
|---|---|---|
| 50002 | All five bootstrap relays had left, and the model gave new relays that same network file. They could never join, and were a client's only contacts | In the model, an operator then gets a file that names a running relay. Real networks need seeds |
| 51548 | Of the 20 registrars, 8 had left and 5 colluded, and no lease had lapsed yet | No quorum exists. The oracle no longer demands one then |
| 51086 | Three of five homes had left, and a restarted publisher saw its own earlier run advance as a partition healed. It waited for a majority of the homes | A defect of the publisher's start checks, not of membership |
