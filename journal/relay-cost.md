# What a relay's CPU is spent on

**Goal.** 1.9 CPU-seconds for each GB delivered in `gust-lab bench`. **Missed:** 3.9 to 5.8, against 4.1 for 0.4.0. These are
real processes, in unpaired runs on a machine whose other load varied widely, so they show neither a gain nor a loss.
[relay-io.md](relay-io.md) has the system calls and the thread experiments.

## Profile

One relay sends 1,178 parts and 1,517 headers a second, and receives 865 messages.

| Share of CPU (the rows overlap) | |
|---|---|
| Worker threads, which encrypt and write | 36% |
| `sendto` | 25% |
| `epoll_wait` and context switches | 12 to 15% |
| The swarm's state machine | 10% |
| The segment writer | 9% |
| AES | 4% |

The cost is in writes and wakeups, not in bytes or decisions. A free state machine would gain a tenth. More than half of the
messages are headers, mostly for standbys, and each costs about as much as a small part.

## Options

| Option | Real, CPU-s/GB | Simulated, 20 paired seeds | Decision |
|---|---|---|---|
| Every header at once | 5.41 | | |
| Headers between homes wait up to 100 ms, and a link writes those of all its channels together | 4.43 | CPU 4 to 5% lower; latency within noise | **Chosen** |
| Also thin every standby's headers, at any load | 4.28 | CPU 6.5% lower; p99 worse on 13 seeds, from 1,270 to 1,434 ms | Rejected: a standby's header is how a viewer notices a withheld part. Only a busy relay thins them |

In two alternating pairs, never starting worker threads cost 5.07 and 5.06 against 5.85 and 5.67. The thresholds for
starting them were left alone, since the machine's load may have triggered them and a raid needs the threads.

Homes get each header from the publisher too, so their copies matter only when it fails. Idle links still exchange pings.
