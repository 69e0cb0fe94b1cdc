# Starting while most relays are down

**Problem.** With 27 of 30 relays paused or dead, `gust publish` often exited with "no relay is reachable" or saved nothing.

**Causes.** A search drew five random contacts per 3 s timeout, with replacement. An answer named ten relays, and the rest of the storage order was requested from random contacts, which were mostly down. A raid notice went only to the first ten ranks, and the clock check of `gust key revoke` gave up after its first five contacts.

**Choice.** A search asks 5 relays, 20 after 0.8 s and 64 after 1.6 s. A wide one requests the whole order, and so does a publisher that has run out of relays, from the relay that answered last. Raids and clock checks start at 20. Widening a revocation's retries too was tried: they then all timed out together, and a test of a healed partition failed. Only first attempts widen.

Real processes on a shared machine, eight runs each, half paused and half killed:

| | 777813a | After |
|---|---|---|
| First saved segment | 2.3 to 11.3 s; three runs none in 25 s | 2.1 to 2.9 s |
| `status` | Failed in one of five | At most 4.6 s |
| `raid` | 6.3 to 14.8 s | 1.7 to 9.3 s |
| `key revoke` checks the clock | In none of five | In all, within 4.0 s |

**One implementation or three.** The publisher, raid sender, clock check and fetcher share `StorageOrder`, and they and the submitter share the widening schedule, both in `gust-wire`. Their connection handling stays apart: a lookup closes after one answer, while a fetcher downloads on the same connection. The viewer needs a random sample and no order.
