# The journal

Each entry records one design decision: the problem, the options with their numbers, and the choice. An entry describes the code of its time, and
[docs/](../README.md#documentation) the present. For an overview, read [topology](topology.md), [broadcast records](broadcast-records.md),
[roster leases](roster-leases.md) and [where the time goes](where-the-time-goes.md).

The `bug-*.md` files are not listed. Each records one fixed or accepted bug, and is named after its symptom: search them with `grep -il WORD journal/bug-*`.

## Signing and trust

- [The log format](log-format.md)
- [Which network a signature counts for](network-identity.md)
- [Seals and vouches](seals-and-vouches.md)
- [Staying live while a revoked key is replaced](revocation-handover.md)
- [The age of input that waited](input-age.md)
- [The control overlay](control-overlay.md)
- [A viewer's connections: five held, or fewer plus polling](viewer-connections.md)
- [One way for forks to meet](witnesses.md)
- [Bounding the cost of fork comparison](fork-comparison-cost.md)
- [Naming liars](naming-liars.md)
- [A protocol that can change](protocol-evolution.md)
- [One gate for every key](key-gate.md)
- [Link renewal](link-renewal.md)
- [Records in refusals](records-in-refusals.md)

## What was published

- [Broadcast records and segment indexes](broadcast-records.md)
- [Segment indexes on holders](segment-indexes-on-holders.md)
- [A save implies a statement](saved-implies-stated.md)
- [How many relays a read asks](read-quorum-dials.md)
- [A fetch decides by records and indexes](fetch-by-records.md)
- [Status from records](status-from-records.md)
- [One playback cursor](playback-cursor.md)
- [Video that a viewer never saw](unseen-video.md)
- ["Unknown" is a value of a relay's head](unknown-head.md)
- [The last wrong answers of the model test](uncertain-answers.md)

## Membership and first contact

- [Roster leases](roster-leases.md)
- [Exchanging the roster](roster-exchange.md)
- [Telling a lost disk from a new network](membership-marker.md)
- [Paged seed lists](paged-seed-lists.md)
- [Control links, the join, and refusals](control-links.md)
- [Fast joins](fast-joins.md)
- [Starting while most relays are down](relay-discovery.md)
- [Operating a fleet](fleet-operation.md)
- [Traffic quotas and relays without storage](traffic-quota.md)
- [A relay compensates for its clock error](network-clock.md)

## Live delivery

- [The swarm's topology](topology.md)
- [One push parent, or parts striped over several](striping.md)
- [One scheduler for live parts](scheduler.md)
- [Relay feeds on the shared scheduler](relay-scheduler.md)
- [Failover deadlines](failover-deadlines.md)
- [Part length](part-length.md)
- [Part deltas](part-deltas.md)
- [Headers and acknowledgements on a cadence](announcement-cadence.md)
- [A standby's headers](standby-headers.md)
- [Renditions under one chain of headers](renditions.md)
- [Choosing a rendition](rendition-switching.md)
- [Channels with four or five malicious homes](malicious-homes.md)
- [Taking over from a silent source](silent-sources.md)
- [Load by bandwidth](load-by-bandwidth.md)
- [Why viewers with an honest path stall](stalls-with-an-honest-path.md)
- [Viewers on slow links](slow-links.md)

## Outages and overload

- [Bounded work in a relay](bounded-work.md)
- [One order of work in the server](server-scheduling.md)
- [A stalled viewer](viewer-outages.md)
- [A lossless viewer's recovery from an outage](outage-recovery.md)
- [The archive and the fetcher under load](archive-under-load.md)
- [Rewinds that played nothing for 10 s](rewinds-at-scale.md)
- [Saves took minutes to resume after a CPU overload](recovery-from-cpu-overload.md)
- [Long parts while the homes lack CPU time](long-parts-under-load.md)
- [Recovery under load](recovery-under-load.md)

## The publisher

- [One replication queue](replication-queue.md)
- [The publisher's failover deadlines](publisher-deadlines.md)
- [Restarting a publisher without reusing a position](publisher-restart.md)
- [Cut-off encoders](cut-off-encoders.md)
- [A standby publishes its input after the primary's end marker: unchanged](standby-after-clean-end.md)
- [A publisher exits only once its video is spread](spreading-before-exit.md)
- [Backup copies while a new push home is unproven](backup-copies.md)
- [When a spool file may go](spool-removal.md)
- [Whose answers close a killed show](recovery-waits-for-holders.md)
- [Fencing encoders with a quorum lease](encoder-fencing.md)
- [What a panic does](panics.md)

## Storage

- [The segment store](segment-store.md)
- [Repair and forks in the archive](repair.md)
- [Repair among relays that have left](silent-relays.md)
- [Wide storage](wide-storage.md)
- [Fetch latency with faulty homes](fetch-latency.md)
- [Fetch throughput](fetch-throughput.md)
- [One clock for retention, repair and the handover](one-retention-clock.md)
- [Rewinds get a share of the uplink](rewinds-share-the-uplink.md)

## Cost of a relay

- [Relay I/O: write loops, records sealed from shared buffers](relay-io.md)
- [What a relay's CPU is spent on](relay-cost.md)
- [Coalesced writes, worker threads, and three CPU goals](coalescing.md)
- [One connection for each peer?](shared-connections.md)
- [Messages without video](idle-messages.md)
- [The cost of a process's start](process-start.md)
- [What a viewer's other connections cost](viewer-cost.md)
- [One budget for a relay's memory](memory-budget.md)

## Video

- [Video ingest](video-ingest.md)
- [Ingest protocols](ingest-protocols.md)
- [Encoder inputs](encoder-inputs.md)
- [Rendition ingest](rendition-ingest.md)
- [Geometry and colour belong in the container](media-geometry-and-colour.md)
- [Tracks and formats that change after the header](one-header-for-files-and-pipes.md)
- [Clip export](clip-export.md)
- [The time and memory of an export](export-speed.md)
- [One timeline for a source](one-timeline.md)

## Browsers and the directory

- [Browser player](browser-player.md)
- [Live video with WebCodecs](browser-webcodecs.md)
- [WebTransport](webtransport.md)
- [Recordings by URL](recordings-by-url.md)
- [The directory](directory.md)
- [Audience estimates](audience-estimates.md)

## How Gust is tested

- [One in-memory network, and a model test on it](model-test.md)
- [The simulator](simulator.md)
- [CPU as a queue in the simulator](simulated-cpu.md)
- [Simulating the target in 64 GB](simulating-the-target.md)
- [Faults on real processes without root](process-backend.md)
- [Checking half a billion plays](history-checker.md)
- [Checks that can fail](checks-that-can-fail.md)
- [Churn in the lab](churn-in-the-lab.md)
- [Random fault scenarios](random-faults.md)
- [Unlike scenarios and paired sweeps](unlike-scenarios.md)
- [Fuzzing](fuzzing.md)
- [The duration of CI](ci-duration.md)
- [The browser suite under load](browser-tests-under-load.md)
- [Testing the tutorial](tutorial-test.md)
- [Finding the races in the command-line tests](flaky-command-tests.md)
- [Checking the publisher's duty](checking-the-publishers-duty.md)
- [The wrong answers that the model test accepts](model-limits.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Who gets a late part](late-parts.md)
- [The target network, simulated](full-scale.md)
- [Runs on 241 and 1,000 machines](real-machines.md)
- [Baseline](baseline.md)
- [Soaks](soak.md)
- [P5b in generated scenarios](liveness-sweeps.md)
- [Reruns of the missed timing promises](timing-reruns.md)
- [Installing from a clean clone](installation.md)
- [Figures of earlier builds](earlier-figures.md)

## Audits and reviews

- [The audit before 0.6.0](audit-0.6.0.md)
- [The release checks of 0.6.0](release-0.6.0.md)
- [Independent audit](independent-audit.md)
- [Black-box check of the promises](audit.md)
- [Review against the specifications](specification-review.md)
- [Design review and first use](design-review.md)
- [Changes to existing tests since the first release](test-changes.md)
- [Checks that had been loosened](loosened-checks.md)
- [Do the regression tests fail on 0.4.0?](regressions-on-0.4.0.md)
- [Checks at dd16687](checks-at-dd16687.md)

## Designs that were replaced

- [First contact](first-contact.md)
- [CPU overload](cpu-overload.md)
- [The repair budget after an outage](repair-budget.md)
- [How a viewer gets its parts](viewer-supply.md)
- [Push failover on a narrow uplink](publisher-failover.md)
- [Making forks meet in a large network](fork-detection.md)
- [Fetching a forked channel](forked-fetch.md)
- [When a fetch may return a fragment](fragments.md)

## Faults and open leads

- [Faults found in live delivery](swarm-faults.md)
- [Viewer failover, and the faults found in the viewer](viewer-faults.md)
- [Raiders who seemed to report `starting` for seconds](raid-whose-show-ends.md)
- [The checker rejected a thief's broadcast after an end marker](checker-start-after-end.md)
- [A save of 10.4 s under random faults: not reproduced](slow-save-under-random-faults.md)
- [Leads on viewers that remain](leads-on-viewers.md)
- [Drafts and leads without an outcome](unmerged-drafts.md)
