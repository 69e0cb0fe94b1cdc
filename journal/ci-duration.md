# The duration of CI

## Problem

`.ci/run` took 24 to 34 minutes on 32 cores, so final commits went without a whole run. It ran every stage in turn, and
`cargo test` runs one test binary at a time. The serial script was not timed again, so its column below is calculated.

## Stage times

Seconds, real processes, from a clean clone on 32 cores with the Debian packages installed. Seven other builds and test runs shared the
machine, which was saturated for most of both runs and lost up to a third of its time to the hypervisor. Neither run passed whole.

| Stage | f710b4f9: start, wall, CPU | 97fe1cef: start, wall, CPU |
|---|---|---|
| `build-programs` | 0, 138, 1,974 | 0, 139, 1,614 |
| `build-tests` | 139, 49, 631 | 140, 92, 553 |
| `browser` | Failed on a stale player | 140, 352, 860 |
| `scripts` | 139, 246, 204 | 140, 194, 162 |
| `rust-real-time` | 188, 246, 795 | 232, 202, 799 |
| `rust-cpu-bound` | 188, 274, 1,424 | 232, 267, 1,390 |
| `lint-rust` | Failed early | 0, 500, 651 |
| Whole run | 473 | 501 |

The second run used 6,100 s of CPU, or 190 s on 32 cores. Its critical path is the build and then the browser tests, whose durations add
up to 3,760 s on 11 slots. More browser slots are the next gain, and were not tried.

## What each change gains

| Change | Gain |
|---|---|
| Stages side by side | The builds and test stages add up to 1,270 s, and ended after 499 s (calculated from the second run) |
| Linters and installation beside the build | 680 s of CPU leave the critical path. At idle priority, `lint-rust` ends last on a saturated machine |
| One build for all stages, with the programs first | No second build with other features, and browsers start 49 to 92 s before the test binaries exist |
| nextest, longest tests first | Not measured alone. The real-time tests add up to 3,300 s, and the longest takes 116 s |
| Constructed cases in place of searches | On five cores, four searches took 22, 66, 81 and over 200 s. Their replacements take 1 to 2 s each |

## Keeping real-time tests on time

They use a quarter of a core each, so the CPU-bound tests run beside them under `SCHED_IDLE`. Priorities do not help against the
hypervisor: in the first run, four publishers of one fault test lost the same 3 s, at 33% steal time and 616 runnable tasks. CPU-bound
tests now get half as many slots as there are CPUs. That test passed in the second run, which does not show that this was the reason.

## Expected failures without searches

A search stops at the first seed that shows its bug, and any new message changes which seed that is. The search on slow links would now
find nothing: 0 of its 200 seeds miss, although the bug remains. A seed fixes the workload, and the protocol only the schedule, so a
case was judged by running one seed with `jitter_ms` in steps of 0.05, or by other seeds. All figures are simulated.

| Scenario | Shows its bug | Figure, and limit |
|---|---|---|
| `slow-link-failover` | 10 of 10 schedules | Live 96.7-97.6%, 99.9% |
| `withholding-homes` | 10 of 10 seeds | Live 97.8-99.1%, 99.9% |
| `overlapping-faults` | 10 of 10 schedules | Live 99.2-99.6%, 99.9% |
| `repeated-raids` | 10 of 10 schedules | Established viewers live 98.8-99.6%, 99.9%. Work 1.39-1.56, 1 |
| `backlog-in-raid` | 10 of 10 seeds | Growth 1.9-2.4, 1.5 |
| `revocation-in-overload` | 4 of 5 seeds; its own on 5 of 5 schedules of a run 4 s longer | Over 20 s, 10 s |
| `partition-without-seeds`, seed 2 | 5 of 5 schedules | Isolated 3.5-4.7%, 0.05% |
| `pause-saturated` | 9 of 9 schedules on two builds | 14 s or no recovery, 5 s |

Failed constructions: seven crashes of four relays that return (1 of 10 seeds), three homes that withhold everything (3 of 10), and one
larger raid (3 of 5). Less CPU in `pause-saturated` overloaded it even without the pause.

Revoking the raided channel in a CPU overload showed that the known delay is no rare case: 1,829 viewers, whom the relays refused, learned
of it late or not within the run.

The passing tests of `viewer_paths`, and the healing partition of `lossless_recovery`, keep their seeds and limits. Their 12 runs failed on 1
of 180 schedules. The partition's seed 1 also failed on one commit, at 99.885% live, while seeds 100 to 139 passed before and after it.
Such a failure is the product's known miss, which the sweeps count: 18 of 400 lossy seeds, and 8 of 200 with random faults.

The first run that passed whole took 420 s from a clean clone, with 1,975 tests and other work on the same 32 cores. The build took 101 s, and the browser tests 318 s after it.

## Real-time tests get an idle machine

With all stages side by side, a run took 530 s and about every second one failed, each time in another test. Several were real races, and are fixed. Others
only lacked CPU: the lab's load generator was late by 123 to 463 ms where its limit is 100, and the fault tests missed their deadlines. `SCHED_IDLE` did not
prevent that. It does not reach the hypervisor, the memory bus or the disk, and the kernel's autogroups put each browser, which has its own session, beside all other stages together.

| Option | Verdict |
|---|---|
| Retry a failed test | Rejected. It would have hidden the product's bugs that such failures exposed |
| Move the fault tests to the release checks | Rejected. Changes would land without them |
| Build, CPU-bound tests and linters first, and then the real-time stages | Chosen. The media tests, which only run ffmpeg on files, moved to the first phase |

One failure looked like load and was none. SRT's test with 10% loss failed whenever the stream's last packet was among the lost: no later packet shows that loss,
and libsrt then exits after its linger time without a shutdown. Dropping that packet on purpose reproduced it. The test now loops its clip.

The first whole run in this order, from a clean clone with six cores in other use, passed 2,334 tests in 692 s: the build 256, the CPU-bound tests 137, and the real-time stages 298.
The linters lost their idle priority, because a run on a busy machine starved them until the real-time tests had begun.
The next run passed 2,337 tests in 683 s, with ten cores in other use for part of it.
