# Changes to existing tests since the first release

A failing fault test must be answered by fixing the system. So every change since `777813a` to an existing test, scenario, harness or simulator model was read against the promises in [docs/security.md](../docs/security.md), by a model that had not made it. New tests are not listed. The checker, `gust-check`, was unchanged until 0.2.0; [later changes](#since-020) are at the end.

## Assertions

| Test | Change | Verdict |
|---|---|---|
| Viewer: `steady_state_has_one_source_…` | Messages in 30 s: at most 15, now 24 | Looser, for a reason. It bounds a cost, not a promise. P3 needs six checkpoints on each of three idle links; with two pings each that is exactly 24 |
| Viewer: `raid_is_followed_on_the_open_connections` | The first play came within 120 ms of the notice. It now comes within 60 ms of the `Raid` event, which follows the notice by 1 to 2 s | A different measure. The test also requires the old channel to stay live meanwhile. The replayed notice has its own test |
| Fetch: `each_absent_range_…`, `each_failed_fetch_…` | Beyond the head, "not found" replaces "never published" | As strict. The exit code is the same, and nothing signed supported the old words |
| Publisher: `a_substitute_gets_the_push_before_…` | Push homes `[0, 1, 3, 2, 5]`, now `[0, 1, 5]` | Stricter: two fewer withholding homes get a turn |
| Swarm: `viewer_of_a_small_channel_is_referred_…` | Only homes, now exactly three homes and one of the next two ranks | As strict, for a new design |
| Swarm: `referred_viewers_do_not_widen_the_swarm` | The 200 referred viewers ask for headers, not parts; the same new referral | As strict. A relay that pushes to six viewers now admits the next, so the old workload draws no referral to inspect. A scratch build that counts referred viewers fails the new test |
| Swarm: `tiers_partition_the_ranks` | Tier 2 ends at rank 345, not 105 | As strict, for a new design |
| Lab: `properties_hold_when_the_busiest_relays_turn_malicious` | The new `split_view` is exempt from "changed nothing" | As strict for every earlier behaviour. `split_view` needs a rival encoder, and the next test makes the same assertion with one |
| CLI: `operator_initializes_…` | The relay listens on a loopback address that no other test binds | As strict. No assertion changed |
| Lab: `random_fault_scenarios_have_no_violation` | Six regression seeds added | Stricter. The generated scenarios are the same |
| Audit: `an_unwatched_fork_marks_…` | The restarted publisher saved exactly its own segments. It must now also save what the revoked key left in the spool | Stricter. The old assertion held only because those segments were dropped |

Two tests that are newer than the release also changed with the design. `a_standing_probe_exposes_…` no longer requires a single probe, because the probe now moves every 5 to 10 s so that a colluder cannot hold it; its 6 s limit stands. `full_relay_refuses_the_requests_of_a_standby…` now exempts a standby whose first request was admitted, and still requires the refusal of another.

## Test doubles and malicious behaviours

| Change | Verdict |
|---|---|
| The publisher's scripted relay drops the live parts of a compromised channel, and stores a revoked segment only if it is endorsed | Stricter, and closer to the real relay |
| The publisher's scripted relay repeats its answer to a subscription every second | As strict. It stands for the headers that a real relay sends |
| The viewer's scripted relay keeps pushing one channel while it answers a control subscription to another | As strict, and as the real relay does |
| `lure` also reports no load and rewrites advice to move; `drop_control` also drops claims; `malformed` also sends invalid frames; a malicious relay remembers parts of 4,096 channels, not 128 | Stricter. Half of the `malformed` parts are now invalid frames instead of resized payloads |

## The lab and the simulator

| Change | Verdict |
|---|---|
| The auditor asks for the rival branch only if the fetcher itself reports a dispute. It used to know from the scenario which channels fork | Stricter: an unflagged thief's segment now breaks P4. As before, P4 on a fork accepts either of two fetches, those of `--majority` and `--rival-of`. A plain `gust fetch` of an undecided fork fails |
| The auditor's second fetch names the branch that its first returned, as `--rival-of` does | As strict. It uses nothing that a cold client lacks, and the checker still compares with the saved bytes |
| Power loss stops a relay process instead of killing it | Stricter: its peers get no reset |
| A paused client resumes by its own host's clock, not on the coordinator's message | As strict. The pause has the length that the checker assumes; it used to be longer by a network delay |
| The simulator replaces Ed25519 by a note of the signing key | As strict for the state machines: a record that is altered, rebuilt or signed by another key still fails. Ed25519 itself is covered only by other tests and the process backend. Reports say so |
| A shown checkpoint costs one signature in 16, not one | Cheaper, as the relay now is. It undercounts a forked or flooded channel: the claimant's verification before `Show` is not charged, nor that of 15 in 16 checkpoints at the home |
| The simulator charges for ranking, and tells relays their CPU load | Stricter. It does not model the real server's throttling of newcomers |
| An announced raid's join time starts at the viewer's `Raid` event | New. The switch figure excludes the notice's spread and the 1 to 2 s of preparation |

## Benchmarks and scenarios

| Change | Verdict |
|---|---|
| `machines-1000.toml`: two-core hosts instead of one-core, and three parts a second instead of one | Not comparable: twice the CPU for three times the messages. Viewers, events, seed and criteria are the same. The earlier run was void, and this one says nothing about one-core hosts |
| `gust-lab bench` ends its streams | The save p99 no longer includes the wait for an idle part. That corrects the measure, and is no gain |
| The saturated cases of `gust-lab compare` stream at a hundredth of the rate until every subscriber has joined | The measured window is the same. A saturated relay now refuses newcomers |
| Its subscribers ask again 50 ms after a `Full` referral, which used to end the run | Looser, for a reason: a relay now refuses when joins saturate its CPU. Only completed joins count, and the refusals' CPU time is charged to them |

## Since 0.2.0

Every change from `7a74f4c` through `822e4b9` was read in the same way.

### The checker

| Change | Verdict | Was the old check wrong? |
|---|---|---|
| A viewer's uncleared mark counts for a second fork (`e33dcd2`) | As strict. Any other state in between cancels it, and the second proof is still due in 10 s | Yes. A viewer that stays `compromised` has no change of state to record |
| Delegations are looked up by serial and session key (`a43e19c`) | Stricter | Yes. Of two keys with one serial, the later replaced the earlier |
| A rival's parts are paced by their signed times (`a43e19c`) | As strict. Seed 6537 passes with this alone | Yes. A player has no other times to pace by |
| A rival's parts are dated by their signed times, and no newer than their release (`09384c7`) | **Looser, and rejected.** In seed 13132 a part from a clock 801 ms ahead arrived at 29.02 s and was released at 29.64 s. The viewer stayed `live` for 5.2 s after it held that part | Not on that seed: a correct viewer could pass |
| The same, but no newer than their header's arrival (`db1e928`), with that fix in the viewer | Accepted. Stricter if the rival's clock is behind. Looser only if it is ahead and the part is delayed before it reaches the viewer | In that case, yes: no viewer can detect it |
| A lossless viewer's part is displayed at its release (`04d71e2`) | As strict: no earlier scenario has such viewers. It models a file, not a player behind a pipe | It did not apply |
| P4 accepts the saved segment as any branch of one fetch (`2406da2`) | Looser with three or more branches. Stricter in that every branch must be signed | Yes. A cold client cannot tell which of three was saved, and had two guesses |
| Such a fetch must report a dispute, unless only the saved key is revoked (`ae33579`) | Looser than 0.2.0 in that case, and accepted. A plain fetch then exits 0 with the thief's segment; docs/security.md now says so | Yes. The case cannot be told from a thief with the older key, where P3 forbids tainting the new one |

### The lab

| Change | Verdict |
|---|---|
| A viewer that is resumed over 20 ms late voids the run (`e33dcd2`) | Stricter. A void run does not pass and still lists its violations, and the 20 ms is unchanged. The old harness blamed the product for its own delay |
| The process tests have their own binary (`e997d3f`) | As strict: the same scenarios, seeds and assertions. They lose the incidental CPU load of the simulator's tests, which was no part of their workload |
| The revoker retries after a successful result (`8859763`) | **Looser, and rejected:** `gust key revoke` exited 0 after 30 s, while the lab's owner retried without limit. Accepted with `0c7faf0`, where the command fails in that case |
| Viewers of uncontested channels keep no header history (`e012b66`) | As strict for the properties. The lab's memory and CPU figures omit that history, up to 2 MB a viewer |
| A proxied holder is no honest path for a pinned viewer (`1994b28`) | As strict. The old record was wrong: that viewer cannot contact the holder |
| Seven regression seeds in the lab, and six in the fetch model | Stricter |

### Tests

| Test | Change | Verdict |
|---|---|---|
| Swarm: `replays_do_not_keep_a_home_from_reading_its_archive` (`42b3b97`) | The rival is no checkpoint | Stricter: it needs the archive. The earlier form also passes at `e997d3f`, so no failure was hidden |
| Swarm: `replayed_old_headers_cause_a_bounded_number_of_claims` | Exactly 200 claims, now 200 plus at most 50 a second | Looser, for a reason. That is the documented budget; the old figure held only because the excess was lost |
| Audit: `a_revocation_from_a_wrong_clock_…` (`cfaf2d8`) | The next run must also save the revoked run's spool | Stricter. The old equality contradicted the documentation |
| Publisher: `a_substitute_is_not_closed_during_an_upload_to_it` | Deleted by `c4a9a79` | **Rejected,** although it still passed. Restored by `2befb59` |
| Viewer: `postdated_part_does_not_keep_a_frozen_frame_live` | The stall is timed from the arrival | Stricter |
| Fetch: `end_of_a_crashed_broadcast_…` | A mute home is added, and the lying one no longer recovers | Stricter |
| The scripted relays, the forked-fetch uploader and the checker's fixtures | New behaviours and fields that earlier tests do not use | As strict |
| The catch-up benchmark | It times readiness and full verification apart, and adds uncleared proofs | The earlier "whole set" compares with "every record verified", not with "ready" |

### From `822e4b9` to `47c5ec7`

Another model read these. The checker, the lab and the scenarios did not change.

| Test | Change | Verdict |
|---|---|---|
| Lab: `random_fault_scenarios_have_no_violation` (`7aaf5ae`) | Regression seed 742 added | Stricter |
| Audit: the P5a check in `record.rs` (`7aaf5ae`) | A failure prints the adjacent events | As strict. The condition is the same |
| Viewer: `saved_parts_do_not_overtake_live_parts_…`, new in `3e25efc` | Its timing and delays changed in `9c90cfc`, `e2a05d7` and `0abec75` | Stricter. All four forms pass at `0abec75`, so no failure was hidden. With the fix reverted, only the last form fails |

The fix in `9c90cfc`, which reports `live` only after an unread gap, has no test in the viewer's suite: all 132 pass with it reverted.

## Since 0.3.0

Every change from `4cfe7a1` through `882b3dc` was read by a model that had made none of them. The verdicts
come from reading; the tests were not rerun with fixes reverted. No scenario file changed.

The publisher's fault test `a_backlog_is_saved_on_a_wide_uplink_while_the_push_is_behind` was deleted by `a23e697`,
although it was not wrong. `59951bd` restores it. The test and its scripted relay are identical to those of `4b53e15`.
`d436288` adds the test that `9c90cfc` lacked.

### The checker and the lab

| Change | Verdict | Was the old check wrong? |
|---|---|---|
| P4 counts a thief's branch, returned with a warning, as a loss where no fetch is promised (`a85efde`) | **Looser, and rejected:** it also excused a partition in which every acker was honest and kept its copy | Not in that case |
| The same, but only if the fetch disputes the branch or no honest acker has its disk (`f6a2606`) | Looser than 0.3.0, and accepted. The fetch still counts in `saved_lost_share` | Yes. P4 allows that loss, and nothing shows a client that the saved branch existed |
| A fetch record has a `warning` instead of `is_disputed` | As strict | It did not apply |
| The scenario key `byte_stream` (`8737bc1`) | As strict. It is off by default | It did not apply |

### Tests

| Test | Change | Verdict |
|---|---|---|
| Archive: `segment_cut_short_is_saved_and_later_completed`, `fetch_waits_for_the_segment_that_a_revocation_cuts_short` and `segment_is_returned_short_only_if_its_broadcast_stopped_there` (`fc8d029`) | Three relays receive the fragment instead of one | Accepted. They demanded an unsaved fragment, which P4 does not promise and which looks the same as a prefix. The third now also asserts that it is refused |
| Fetch: `saved_fragment_is_fetched_although_a_thief_…`, `withholding_relays_make_a_fragment_truncated_…`, `further_part_on_one_relay_…`, `relays_that_fail_after_their_listing_…` and `saved_fragment_is_fetched_after_two_of_its_three_ackers_crash` (`971f014`) | The holders have an endorsement. Without one, the first now expects a refusal | **Looser, and the old tests were right by P4.** 0.3.0 fetched an unendorsed, saved fragment that a thief had continued, and 0.3.0 stores no endorsements. The refusal is deliberate, since that rule also returned prefixes. docs/security.md states it |
| The second and fourth of those | The endorsement bypassed the rule that they tested | **Rejected.** `d40b8d8` adds an unendorsed test of that rule |
| The fetch model (`971f014`) | A fragment may be omitted if no honest relay has its endorsement, instead of if its broadcast continued | Stricter for endorsed fragments and looser for the others. Accepted, since `fetch::fragments` demands an unendorsed one after two failures |
| The `segment_store` fuzz target | It also reads an endorsement file, and has a fifth seed | Stricter |
| The scripted relays and stores, and the handover and checkpoint helpers | New behaviours that earlier tests do not use, and extracted functions | As strict |

`fork_of_two_fragments_…`, new in `d071954`, was relaxed by `169f036`: the library may return a truncated branch
if it flags it. `gust fetch` still refuses that branch, and the checker still reports a prefix of a saved segment.

## Since 0.4.0

A model that had made none of the changes read them, from `cf5a3b9` through `7e709d4`. The verdicts come from
reading alone: no test was run, and nothing was restored.

### Looser, and not justified

All four have [since been restored](#restored).

| Change | Why it is not as strict | Correction |
|---|---|---|
| `outage-small.toml`: `warmup_s` from 4 to 12 after a failure (`7ed0d98`) | The old file was wrong to judge P5b during the starvation from 10 s. The new one also drops the healthy time from 4 to 10 s, so no liveness is judged before the pause | Restore 4, and excuse only the starvation |
| Seven files in `scenarios/resilience/`: 20 to 25 relays, or 18 to 24 (`0ca0b33`) | Wide storage needs 24 relays, but each kept its cores and the load is unchanged. The network has 25% or 33% more CPU and bandwidth, which the shards' cost offsets by a share that was not checked. Recovery times before and after do not compare | Scale `cores` and `mbit_s` down |
| `an_unwatched_fork_marks_every_relay_and_late_viewers_until_a_revocation` | The output must end with the restored input instead of equalling it. Only the rewinding viewer needs that, but it applies to all. `check_safety` still runs | Keep the equality for the other viewers |
| 22 unit tests of the publisher's delivery deleted, and 7 of its homes reduced to 5 (`a74e575`) | Judged by name only. Most pinned hedges and trials, which one queue replaced. Some state outcomes that no present test names: a withheld part of an unproven home reaches every home in 1,600 ms; a narrowed uplink is noticed in 2 s; a distant home in slow start is not slow; a full disk gets a substitute on a saturated uplink | Restate those four as tests of the publisher |

### New checks that bind less than they appear to

| Check | Limit |
|---|---|
| `loaded_network_recovers_from_a_pause_of_every_relay` | It asserts `recovery_s` and `unsaved_share`, but not `report.passed`. A safety violation in `pause.toml` would not fail it |
| The bound on work, `check/work.rs` | No test holds the product to it, and the lab's author reports that most resilience files exceed it. It has the intended form: 1.5 times the healthy rate over any 10 s, plus a rejoin. It is generous in four ways. The rate is the higher of the role's and the node's own. A relay that sheds load keeps the allowance of its healthy load. Background work counts only on a relay above 95% CPU, and so never for a viewer or streamer. Malicious behaviour does not end the healthy period, so the work that it causes before the first other fault enters the baseline |
| Dials, from 1/s to each role's retry budget (`7ed0d98`) | Looser, and accepted: the bound concerns messages and signature checks. The budgets are copied constants |
| `wide-storage.toml`: `saved_lost_share_max` moved to `[goals]` (`efdb481`) | `[pass]` has no such key, so the old file was invalid. But goals are only reported, and P4's check does not know shards, so the scenario passes if colluders lose segments. `cli/wide_storage.rs` tests shards on real relays |
| `isolated_viewer_share` | It is reported, but no criterion bounds it |

### The checker

| Change | Verdict |
|---|---|
| Branches must meet only while both holders reach an honest witness, and within 30 s if none was reachable at first | **Looser**, and accepted: the promise was revised |
| P3 and P6 excuse a viewer from a link while all its connections are malicious | **Looser**, and accepted for the same reason |
| A vouched part plays although its key is revoked or compromised | **Looser**, and accepted. The vouch must be earlier and unrevoked, and one for a rival's part is a violation |
| A gap is charged when its media would have been displayed (`1b36275`, `916d170`) | Accepted. The length is the same, and the old rule charged time before the fault. **Slightly looser** where that time is after the viewer has left |
| Recovery: 99% of viewers with an honest path are live and stay so | New and sound. It allows no grace, but measures only the last timed event, and ignores the slowest 1% |
| Soundness of marks, expiry of the streamer's own key, leaving a revoked chain, a clock step that ends, restarts, seeds as an honest path | Stricter |
| P4's fault budget counts relays that are cut off, instead of excusing every partition | Stricter for partitions. The other cases were not compared one by one |

### Tests and scenarios

| Test | Verdict |
|---|---|
| Six tests in `substitutes.rs` demand the proof 10 s after an outage of the homes instead of during it | **Looser**, and accepted: the promise was revised, and 10 s at every relay is stricter than its 30 s |
| `checkpoints.rs`, `comparison.rs`, `floods.rs` | As strict for the new messages. The replay test's lower bound fell from 200 to 40, with the same upper bound. The flood's rival must be found sooner |
| Fetches of a fragment need a seal; three tests that returned one without it were inverted, sealed or deleted | **Looser**, and accepted, since a receipt now needs a seal. A fragment that 0.4.0 saved without an endorsement is no longer returned as a segment |
| A vouch replaces votes and `prefers_rival` in the fork tests | Accepted. No test still demands the saved branch of a fork that has no vouch |
| `three_silent_domains_may_hide_…` | **Looser**, and accepted with a caveat. With one or two silent homes the tail is `BeyondHead` instead of `Unreachable`. If the third acker lies, a saved tail is reported as not found |
| `a_range_that_spans_a_revocation_…`, `altered_and_revoked_…`, `each_failed_fetch_…`, the torn spool files | As strict or stricter for the new behaviour |
| The publisher's push order `[0, 1, 5]` became any rising order that ends at 5 | **Looser**, and accepted. Both tests bound the latency |
| Viewer: `skip_reaches_…`, `replaced_source_…`, `part_that_arrives_late_…`, `postdated_part_…` | Accepted. They pinned replaced rules, and the outcomes remain asserted. `replaced_source_…` is **looser**: it allows a second pusher |
| The transport's busy refusal and worker tests; the simulator's base scenario keeps `bootstrap = "random"` | As strict |
| `playback.test.ts` | Stricter in Chromium. Firefox is new, and may miss three last frames |
| `smoke.toml`, `viewers-over-cpu.toml`, `channels-over-cpu.toml` | Stricter |
| The simulator's CPU model and start times | The regression seeds no longer replay the runs for which they were kept |

### Read later

Another model read what that review had left out. It read each hunk that removes or changes a line.

| Change | Verdict |
|---|---|
| The scripted relays of publisher and fetcher; the networks of the archive, control and live tests; the lab's malicious behaviours | As strict or stricter. Delays, partitions and pauses are modelled as before |
| `malformed` shortens a frame instead of extending it, and a padded frame is no error | Accepted: trailing fields are now valid |
| Refusals of HEVC, AV1, Opus, further tracks and aggregate messages | Replaced by tests that they are carried. Another test still requires an unsupported codec's name |
| Video may catch up at 18 ms a frame, not 28 | **Looser**, and accepted. Times must still rise and converge |
| The `flv_tag` fuzz target allows a part without a fragment | **Looser**, and accepted. It still requires that every part assembles without an error |
| Unit tests of the newcomer throttle and of `RepairBudget` deleted | Accepted: deleted with their code |
| `later_part_does_not_replace_a_source_…` became a unit test of the scheduler | **Looser**, and accepted: the rule is tested, but not through a whole viewer |
| Browser waits of 60 s, not 40, and tests of 300 s, not 180 | Accepted. No promise bounds them |

## Since `6721160`

A model that made none of the product's changes read each change to an existing test, harness or scenario. It wrote
the restorations of the first table itself, except the last two.

### Restored

| Test | Now | Evidence |
|---|---|---|
| Six outage files of `scenarios/resilience/` | Their earlier total CPU and bandwidth, on the 24 or 25 relays that shards need | Simulated, they recover in 0 to 3.6 s at 34% CPU |
| `pause-busy.toml` | 71% CPU, measured. The goal says 70%; the loosened file took 63%, and the earlier capacity would now take about 80% | Recovers in 3.9 s |
| `outage-small.toml` | Judged from 4 s again, except the 2 s of starvation before the pause (`live_exempt_s`) | **The old file was wrong.** With it 1 of 6 real runs failed, and every miss was media captured from 11.8 to 12.0 s by relays with a fiftieth of a core, which the pause then froze. Timeliness needs capacity. All other time is judged as before |
| `isolated_viewer_share` | Over 0.05% fails P6. Viewers that the scenario itself eclipses or cuts off do not count | `viewer_with_any_honest_connection_…` |
| Four publisher tests (`paths.rs`) | The same outcomes and limits, now of the whole publisher | As strict. The case of a silent new push home was not restated |
| `encoders.test.ts` | Stills of 8 s, B-frames, B-pyramids and a bound on gaps, in both browsers | Stricter than before it was narrowed, except that a gap of up to 3 s is allowed |

### The bound on work

The design allows "1.5 times its healthy rate per admitted viewer and channel, refusals aside, plus one rejoin and what a
background budget grants from spare capacity", in any fault.

| Point | Verdict |
|---|---|
| Malicious relays did not end the healthy period | Looser. Fixed, unless they start before a healthy rate can be measured |
| A relay that loses subscribers keeps the bound of its healthy load | Kept. Without it, returning relays rose from 0.60 to 1.38 (`region-loss`) and from 0.70 to 1.16 (`restart`) while staying under their healthy bound: an idle subscriber counts like one that is pushed to, and a relay has fixed costs |
| The rate is the node's own or its role's, whichever is higher | Kept. Ten seconds of one viewer miss its periodic messages, and a later joiner has no rate of its own |
| Background work counts only above 95% CPU | As designed. A viewer's fork messages are foreground, and count |
| The dial budgets are copied constants | They match the product's rates |

### Other changes

| Change | Verdict |
|---|---|
| `wide-storage.toml`: 6 colluders instead of 12, and 12 channels instead of 20 (`9382dd3`) | **Looser, and not needed.** Restored; it passes with the later and larger crash |
| P4 also requires a segment that has eight honest shards | Stricter |
| `cli/wide_storage.rs`: total disk use instead of the shards' size, and a restart of every home | Stricter |
| `cli/forked_fetch.rs`: the sealing and vouching keys cover the present | As strict. An expired key's statements are now refused |
| The viewer's, fetcher's and publisher's harnesses use gust-testnet | As strict. The delays are the same |
| Browser: a `live` label counts until the page's timers last ran, not until the label changed | **Looser**, and accepted. A frozen page can change no label, and each frame is still judged when it is shown |
| Browser: a pause may be followed by further gaps of under 4 s; dropped frames count as played; a wait for `live` replaces one assertion | **Looser**, and accepted. They measured the machine's speed. Order, the pause's own gap and its length are still asserted |
| Browser: a change of quality keeps frames in order, instead of causing no change of state | **Looser**, and accepted. Tests of the viewer and of gust-media require a switch without a gap, in virtual time |
| Keyframes of a transcoded rendition: under four fragment durations apart, instead of in every three chunks | Accepted. The number of chunks depended on the transcoder's speed |
| The CPU classes' shares, and a handshake's wait of 3 s instead of 1 s | As strict, for new constants |
| `throttle` is exempt from "changed nothing" | As strict for every earlier behaviour |
| The vectors of `Archive.Get` | Regenerated for an appended field, before `gust.3` was released |
| `machines-1000.toml`: 30,000 raiders instead of 150,000, and relay failures at the peak (`dce7342`) | **Not comparable.** It is sized for its hosts, and says nothing about the larger raid |
| Closed-network tests wait for complete rosters (`5bfbfd3`); operator tests keep their ports (`fd39141`) | As strict. Only the setup changed |
| The viewer's steady state allows 25 messages, not 24 (`7948b89`) | Accepted. The added one is `ThinHeaders` |
| Two missing shard receipts keep five copies, not three (`5ac4354`) | Stricter |
| WebSocket requests have a `Host`; the rendition tests can sign bursts | As strict |

Changes after `f488617` have no verdict.

## Since 0.5.0

A model reviewer that made none of the changes read every removed or changed line of an existing test, fixture, scenario
and checker from `58a5a24` to `d9c5d45`. It ran only the two scripts of the last table. No lab or audit scenario changed
its seed, limits or workload.

### Looser without need

Each went back to its author.

| Change | What was lost | State |
|---|---|---|
| `unread_parts_are_dropped_when_a_conflict_proof_arrives` became `Streamed` | The default `Lossless` viewer plays no unread part while compromised | The version that landed later, `assert_unread_parts_dropped` for both modes, is as strict |
| `spread_segments_and_a_later_vouch_outlast_two_lost_disks_…` | Five plain copies pass it without shard repair | Restored by `shards_alone_outlast_two_lost_disks_every_30_seconds` |
| `released_copies_stay_released_…` deleted | A rival yields a proof at a home whose copy 0.5.0 released | Restored in part, and **looser**: the proof is required only once the relay with the plain copy is back |
| `viewer_plays_a_new_session_from_its_former_source_…` got an identity proof | The case of an exported key | Restored. That key must not play; the old assertion was the bug |
| `start_single_relay` skips the wait of a lone relay | The only assertion of `ControlEvent::Synchronized` | Restored in `membership.rs` |
| The ACME test started from an empty account key | A first start without a cache | Restored. Both cases run |

### Looser, and accepted

| Test | Change | Reason |
|---|---|---|
| `a_cold_viewer_is_live_within_7_seconds_…` | An exported key gets 17 s. An identity proof keeps 7 s, with the same seeds | The silent majority may hold the key's revocation |
| `a_viewer_whose_seeds_answer_never_dials_…` | Only for an automatic key | One seed decided that an exported key was not revoked. `a_seed_of_colluders_…` asserts the opposite |
| `a_revocation_from_a_wrong_clock_…` | The floor may be 60 s ahead, and the later key is delegated with `--network` | A key delegated offline just after a revocation cannot be told from an earlier one of a fast clock |
| `a_backlog_outlasts_a_pause_of_its_source_…` | Opaque input is fresh again after 20 s, not 2.5 s | The old bound made a slowly sent backlog look live. MPEG-TS has a bound of 5 s |
| `cli/wide_storage.rs` | Storage of 7.5 to 10 times the stream, not at most 5 | The release of plain copies is deleted. The faults and fetches are the same, and a test in virtual time requires exactly five copies |
| `repair_keeps_to_its_rate_limit` | Three holders, not one; the same volume and bounds | Segments with under three copies now exceed the limit, as documented and tested |
| `rewind_with_two_silent_relays_…` | A slow holder's segments play within 12 s, instead of being skipped within 9 s | The skip lost saved video. Lost segments keep the 9 s |

### As strict, or stricter

| Change | Verdict |
|---|---|
| Checker: an empty part is not a displayed frame | Stricter for a frozen source. A leading empty part no longer sets the playback delay, which removes P5a reports in two seeds; a player gets no bytes from such a part. The later `empty_parts_called_live_violate_p5a_…` covers it |
| Lab recorder: a link closes with its last connection | The old record was wrong. Deadlines now apply for as long as the viewer is connected |
| `three_silent_domains_may_hide_…` | Stricter. An end marker does not rule out a later broadcast. Homes that started after the broadcast have `unfinished_tail_is_unreachable_…` |
| Two tests of when homes keep their copies deleted | Five copies are now required unconditionally |
| Shard repair restores 24 shards each time, not 24, 22 and 16 | Stricter |
| `a_key_from_a_fast_clock_is_revoked_…`: a serial 1 h ahead, not 50 s | As strict. The first floor now covers 50 s, so only a larger error reaches the second |
| A viewer of an idle input is `stalled`, not `live`; viewer and lab fixtures send one byte, not empty parts | As strict. The old ones relied on the bug |
| `start_revoked_rewind` uses an exported key; `network init --replace` gets `--unlisted drop` | As strict. Only the setup changed |
| An idle publisher also sends one vouch to each home per second | Bounded separately. Other messages keep their bounds |
| `shards_are_evicted_before_a_save_is_refused` no longer reopens the store | The old case evicted what may be the only redundancy. A new test asserts the opposite |
| `revoked_rival_disputes_…`: the newer key carries a floor | Both disputed cases remain and a third is added. The undisputed ones now need a key that carries the floor |
| Browser: the exact last frame, only catch-up notices, and a timeline equal to the publisher's sequences | Stricter. The replay must still show the first and last second |
| `DiskError::Reserved`, the journal directory's name, new fields and signatures, the vector of the deleted `Shard.Release` | As strict |

### Replaced scripts of model testers

| Script | Verdict |
|---|---|
| `default-fetch-skips-overlapped-broadcast` | The old one required exit 0 for an unvouched branch of a fork, against the documented exit 3. The new one requires exit 3, vouches, and makes the original check. It shows the bug on 0.5.0 and passes with the fix |
| `damaged-shards-are-never-repaired`, without its wait for a release | **Looser**: it killed two of five plain copies, so it needed no shard. A copy that kills every relay with plain copies passes too (real processes, one run) |

## From `d7cb280` to `f8a5ca8`

Reviewed by a model that did not write the change. It read the differences and the journal, and ran no test.

### Looser without need

| Change | What is lost | Correction requested |
|---|---|---|
| New limit: after a partition of 30 minutes, a fetch ignores the far side | The fetch failed with the true reason; it can now omit saved video and exit 0. Leases introduced this wrong answer to remove a failure | Fix it or undo the leases. Until then it is a known issue, and needs an expected failure |
| Three `auto-rendition-*` scripts deleted | Bounds on shaped links: 90% and 95% live, and 72 s of video in 90 s. The new HLS tests limit no link, and the step-up test delays parts without filling one. Only the rewind's test limits the rate | Restore the other two bounds, in scripts or in the simulator |
| `late-raid-misses-target` deleted | The exit of a viewer whose target has already ended. The new test checks only the first sequence | Test an ended target |
| The known issue of imported denials deleted | It remains at the first replacement on a network of 0.4.0. `--unlisted` could decide there too | Require that decision, or list the issue |
| The limit of five copies now includes relays that are over two thirds full | The behaviour is old, but the argument for the limit covers only the first seconds. Further copies are now evictable | Show that the threshold is needed, or list the issue |

### Looser, and accepted

| Change | Reason |
|---|---|
| Expected failures for three withholding homes with two crashes, and for a thief's variants, now assert what holds | Three colluders can sign every receipt, and a thief's messages equal the streamer's. The faults are the same |
| The expected failure for a lower bitrate now uses containers, not opaque bytes | Two opaque sources write the same bytes at the same times. The limit is documented |
| Relays answer `List` in `fork_between_source_and_standby_…` | A file viewer must ask the archive before an unlinked broadcast. Assertions and deadline are the same |
| An explicit range exits 0 without up to four final segments, and names them | A client cannot tell an unsaved tail from one that lost every copy |
| `offline` for a streamer that is cut off with under three domains, unauthenticated handshake priority, HLS segments without keyframes and the browser's step down are limits | The rest of each issue is fixed, and the journal argues or measures the remainder |
| `paused` only after 0.5 s; P1 allows vouched parts; the viewer's clock and connection count | The first removes false reasons. The others repeat what other documents said |
| One copy of upload only "without faults" | The excess remains a known issue with an expected failure |

### As strict, or stricter

- Stricter: P3 without homes and six tests in `substitutes.rs`, P4 without the revoked key's excuse, the lab's confirmed fetch,
  `control-links` with every property, and the FLV fuzz target.
- Expected failures that became tests with the same or tighter bounds: the step down, joined pictures, the slow uplink, and branches
  without witnesses. That of two encoders now scripts the homes' answers, and a test on real processes covers them.
- As strict: the `LaggingTrack` warning, the unmarked shard of an earlier run, scripted listings, and new fields of test doubles.

## From `f8a5ca8` to `8650af5`

Reviewed by a model that did not write the change. It read the differences and the journal, and ran no test.
No checker, existing scenario, audit or fuzz target changed, and no existing test became looser without need.

### The five corrections above

| Correction | State |
|---|---|
| Leases | Undone. Departed relays are a known issue with an expected failure |
| Bounds on shaped links | Two scripts are back with the same bounds. **The third is looser:** 99% over 30 simulated viewers lets one fall to 70%, where the script required 95% of each. The script failed one run in six, which is a known issue with an expected failure. Add the bound for each viewer |
| A raid to an ended target | Tested in the viewer's state machine, not by the exit of a process |
| Imported denials | **Listed as a limit, without an expected failure.** The journal names a possible fix, declined to keep a command of 0.5.0 working. That makes it a known issue |
| Relays over two thirds full | A known issue with an expected failure |

### Promises weakened to match the behaviour

| Change | What is lost | Correction requested |
|---|---|---|
| A rewind waits 40 s at a signed end, not 5 minutes | It exits 0 without a later show whose holders are silent. The wait was shortened to pass three unchanged `wide_storage` tests. It is a known issue | Exit 1 with the reason. `rewind_ends_within_a_minute_…` requires `Ended` where the expected failure forbids it, on the same answers from relays, so a fix must replace it |
| A rewind passes an interruption of under 10 s without a conclusive search | The argument is that no standby starts sooner. In `startup.rs`, only an encoder that saw the other running waits 10 s after an outage. Others wait 5 s, or not at all if they saw no head. A short broadcast behind a partition could thus be skipped (read, not reproduced). `docs/failover.md` omits the exception | Test that case, then fix it or list it |
| Recovery from a pause of nearly saturated relays takes 4 to 9 s, not 3 to 5 s | A regression past the 5 s bound, with no cause found. The changelog states it, but an older expected failure hides it from CI | Find the cause |

### Looser, and accepted

| Change | Reason |
|---|---|
| Two tests of leases deleted | Leases are gone |
| `not_admitted` takes 4 s | The earlier answer could be wrong and was final |
| The embedding test waits for a timeline of two sequences | A seek to the only sequence means live. The assertions are the same. The cause was read from a log, not reproduced |
| Three browser checks stay loose: further gaps after a pause, catch-up gaps, and `live` until the timers last ran | A correct player skips on a slow machine. New checks forbid holes in the buffer and gaps without a notice |

### As strict, or stricter

- Stricter: two exact push orders, no acknowledgement of an unwritten statement, the exhausted retry budget in
  `redials_of_dead_relays_…`, two restored browser checks, and the check of consecutive frames.
- As strict: two encoders both advance before they exchange heads, and helpers extracted from the tests of the repair rate and slow links.
- The known issue of two authorities has no expected failure, and is marked so.

## Review of 229df4a to 04ce624

A model that wrote none of the changes reviewed them by reading, and ran nothing. It did not review the wire vectors or the new regression scripts.

| Change | Was the old one wrong? | As strict? |
|---|---|---|
| Receipts from 20 ranks (dd4ada1), both tests of 27 paused relays | Yes: they demanded a save that a fetch denies | Stricter on safety, looser on availability. The cost is recorded |
| P4 and its checker (61a5344) | Yes, likewise | **No.** The deadline applies less often, and no check rejects a save on later ranks. The checker also omits relays that enter or leave the 20 ranks during a run |
| Lone-relay expected failure deleted | Yes: the relay may have missed a revocation | **No.** Nothing replaces it or its two-relay control |
| Automatic quality becomes a normal test | No: fixed | Same limit, but **8 seeds instead of 80** |
| Rewinds beside three silent domains | Yes: the end was a guess | Same bytes and start limits. One call in `wide_storage` no longer checks the exit |
| Authority change, expired range, FLV fuzz target | Yes | Yes |
| Shards, repair rate, claims, backlogs, vouches, raids, replays, withholding homes, slow fetch | No: fixed or extended | Yes, or stricter |
| Security limits: lone relay, total bandwidth, full relays | Yes | Justified |
| Revocation misses offline keys after a clock that was once ahead | Incomplete | A **wider limit**, not a fix |
| Cut-off encoders include an uplink that stalls for 5 s | Incomplete | A **weaker promise**: a remaining fork that the README's known issues do not gain |
| README: 20 ranks | Yes | Justified as the cost of a fix |
| README: new known issues | Incomplete | **Six have no expected-failure test**, including silent omissions of video |
| Recovery in `pause-saturated` | No | Worst case **10.8 s, from 4.5 s** in 0.5.0. Recorded, not fixed |

After the review, the lone relay's expected failure was restored, three others were added, and the README gained the remaining fork.

## Browser gaps

The browser tests of encoders and of a pause allow a catch-up gap only after a recorded stall, and a resumed encoder may no
longer be called `delayed`. One pause uses the key instead of the button. All three are stricter.

## Late renditions

`assert_stopped_track_is_omitted` required the omission mark from the first late cut, on the same input on which the expected
failure for a briefly late track forbade it. It now requires empty slices from the stop, and the mark after 3.2 s and on the
last slice, in four streams instead of one. The expected failure became a comparison of every decoded frame.

## The standby's wait and refused starts

| Change | Why |
|---|---|
| Publisher: `the_open_links_of_a_dead_primary_…` allows 60 s instead of 6 s after a primary that was on time and is linked to five homes | The old case demanded the takeover that forks the channel. A new case keeps 6 s for one link, and a new test forbids a start for 55 s |
| Publisher: `known_issue_carriers_beyond_rank_64_…` became `a_start_uses_rank_64_…` | It demanded the use of ranks that no fetch knows. The new test requires rank 64 to work, and the true reason beyond it |
`a_revocation_covers_a_live_key_that_is_newer_than_the_revokers_clock`, `a_key_from_a_fast_clock_is_revoked_although_most_bootstrap_relays_are_down` and
`key_commands_on_a_wrong_clock_use_the_time_of_the_network` write a second state file in their set-up, because an offline delegation now refuses a serial far ahead of the clock. The key's serial and every check are the same.


## Storage checks restored after that review

| Change | Why |
|---|---|
| P4 rejects a save without three domains of the searched ranks, and follows those ranks as relays join | Stricter. A relay still counts for 40 s after it leaves them: 10 s for the roster to spread, and 30 s until a publisher reads it |
| The rewind in `wide_storage` before the revocation checks its exit and error again | Stricter. It keeps running beside the next one, since waiting 40 s first would let repair restore the plain copies |
| The expected failure of a show behind formerly blocking relays is a normal test | Fixed. Its relays now state a recent start, as real ones do. A second test uses the real relay code |
| The loop of the exchange test is a helper | Same checks |

Five of the testers' scripts can no longer reach the state that they test. These replace them on real processes:

| Script | Why its set-up fails | Replacement |
|---|---|---|
| The doctor counts released segments | Nothing releases | `tests/regressions/doctor-counts-holes.py`, which fails on 0.5.0 |
| A default fetch skips an overlapped broadcast | A second encoder waits | `tests/regressions/default-fetch-skips-overlapped-broadcast.py` |
| A rewind plays either branch, or ignores the deciding vouch | The same | `rewinds_play_only_the_branch_that_a_vouch_decides_for`: ten viewers each, with exact bytes |
| A change of authority drops the denials of 0.4.0 | `init --replace` refuses until `--unlisted` decides | `tests/regressions/authority-change-lifts-unlisted-denials.py`, which fails on 0.5.0 |

## Review of the changes up to c6cfe8f

An independent model reviewed `e7a6d2e..c6cfe8f8`. It ran the last five rows on real processes, and only read the others.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Stopped rendition | Yes, it contradicted the test of a late one | **Looser in time**: the mark is due after 3.2 s, not 0.3 s. Four streams instead of one |
| Briefly late rendition | Bug fixed | Stricter: every decoded frame |
| Takeover after a dead primary | Yes, it demanded the start that forks | **60 s instead of 6 s**, the recorded cost of the fix. An early start is now forbidden |
| Carriers beyond rank 64 | Arguably: no fetch knows those ranks | **No.** A known issue became a stated limit. Only rank 64 and the message are fixed |
| Colluding homes hide a fork | Fixed for lasting forks | Same assertion. Brief forks have an expected failure, old ones none |
| Set-up of three revocation tests | An offline delegation now refuses it | Same checks |
| P4 | Incomplete | The checker is stricter. The **text is weaker**: a roster may be 40 s old |
| Show behind formerly blocking relays | Fixed; its relays lacked a start time | Stricter, but the case with unreachable holders has no known issue |
| `wide_storage`, browser gaps, audio frame count | Too loose | Stricter |
| HLS backlog and return raid become regression tests | Fixed; HLS reports the skip as a gap | Same checks |
| Helpers for exchanges, HLS and RTMP; pause by key | No | Same checks |
| README drops two issues of 0.5.0 viewers and publishers | Partly fixed | **No.** The remainders are only upgrade notes |
| `gust watch` waits if refused; `gust status` waits 5 s | Bugs fixed | Yes, but **`query_status` no longer matches the command**, as it is documented to |
| Script: the doctor counts holes | Set-up unreachable | Yes, with an artificial hole. Fails on 0.5.0, passes now |
| Script: overlapped broadcast | Set-up unreachable | Exact bytes, but success **now needs a vouch**. 0.5.0 returns the previous show; passes now |
| Script: a change of authority lifts denials | Set-up refused | Same final check, with a lost ledger for 0.4.0. Lifts 2 of 2 on 0.5.0, none now |
| Rewind ignores the deciding vouch | Set-up unreachable | Stricter: exact bytes. Fails 3 of 3 on 0.5.0, passes 3 of 3 now |
| Rewind plays either branch | Set-up unreachable | **No**: it checks the output at the first gap, not at the exit. Passes now; on 0.5.0 the test fails before this case. The original, with 0.5.0 publishers, fails on 0.5.0 and passes now, though its **fetch still exits 3 after a vouch** |

After the review, the README regained the dropped issues and gained the unlisted ones. The objections to tests remain.

## A start after an end marker

P2 in `gust-check` allows an unlinked broadcast start by another author directly after an end marker. That is **looser**, and
matches the unchanged text of P2. [The reason](checker-start-after-end.md).

## Return raids, and a file that starts before a revocation

| Test | Change | Reason |
|---|---|---|
| `late_return_raid_continues_from_the_last_played_keyframe`, now `…_after_the_last_played_part` | The return starts one sequence later | It demanded the repeat that was the bug |
| `audit::keys::an_unwatched_fork_marks_every_relay_and_late_viewers_until_a_revocation` | The live file may begin with the revoked key's parts, if they are vouched for and not from before its start. The rewind's must now be vouched for too | It failed since [such a file gets the vouched rest of a show](bug-waiting-file-misses-vouched-show.md), as docs/failover.md promises |
| `rewind-waits-for-blocked-show.py` | Now a regression test, which also demands the gap | Fixed |
| `known_issue_rewind_waits_at_a_publishers_restart_while_relays_fail` | Moved from 40 simulated seeds to scripted relays | None of the seeds stalls any more, but the wait remains |
| `pipe_gets_a_gap_up_to_a_raid_that_no_video_follows` | Also runs its original 50 stored parts: all play, with no gap | A reviewing model asked for it |
| `late_raid_leaves_its_channel_where_a_live_viewer_did` | A pipe must play the same seconds as a file, where it had to skip the first channel | It demanded [a bug](bug-pipe-skips-backlog-before-raid.md) |
| `pipe_gets_a_gap_up_to_a_raid_that_no_video_follows` | Every saved part must play. The last two seconds are unsaved, and the same gap end is `unavailable` instead of `late` | The same |
| `gap_of_a_pipe_ends_at_a_late_raid_and_continues_if_that_is_ignored` | The notice arrives after the pipe has chosen to skip. Same checks | The same |

`known_issue_buffers_and_the_live_cache_can_exceed_the_memory_limit` moved to `gust-net`, and is still an expected failure. It now takes the limits from the
relay's configuration, and adds the program, the connections and the broadcasts. For a while it passed, by leaving out assembly's minimum.

## Review of the browser's catch-up gaps

A model that had not written [the change](bug-loosened-browser-checks.md) compared it with the tests before `0c1d898`.

| Check | As strict? | Now |
|---|---|---|
| A catch-up gap in the encoder tests needs a recorded stall | Stricter than the original, which read no notice. But one freeze of 200 ms at any time, even after the gap, excused every gap. The two stills without audio always had a "stall", their own | Each gap needs a stall in the 5 s before it, other than the still |
| A further gap after a pause needs one too | **No**: the original allowed none, and any stall excused any number | The same rule. It stays looser than the original, which a correct player fails after a freeze |
| A still of 2 s without audio stays `live` | **No**: `0c1d898` replaced these three tests by stills of 8 s, which expect a stall | Restored |
| `live` counts until the page's timers last ran | Looser by at most 100 ms on a running page. The old check was wrong for a frozen one, which can change no label | Accepted. Each frame is still judged when it is shown |
| Firefox may miss three last frames | Yes, it is restored: the picture must be the last frame | Unchanged |

## Deciding vouches and the status query

| Test | Change | Why |
|---|---|---|
| `rewinds_play_only_the_branch_that_a_vouch_decides_for` | Both branches end with an end marker. Each viewer must exit 0, and its output is compared after the exit | The review's objection: a viewer could play a branch after its first gap |
| The two unit tests of `confirm_status` | Moved to `gust-net`. Their stub also returns the relays' time, which is fixed and far behind the local clock | Same checks, and now for a fast clock |
| `unsealed_prefix_does_not_prevent_the_restoration_of_its_segment` | The prefix is on shard holders, not on the homes | Its first version passed without the fix |
| `one_explicit_vouch_decides_between_two_automatic_ones` | If only the automatically vouched branch is stored, the fetch must return it | It demanded the refusal that made a standby's saved show unfetchable |
| The modelled downlink of the fetch tests | Also counts proxied parts | Stricter |

## The rewind at a restart

The expected failure of the lab, `known_issue_rewind_waits_at_a_publishers_restart_while_relays_fail`, stopped failing: none of its 40 seeds
still stalled, although the cause remains. `known_issue_rewind_waits_at_a_publishers_restart_while_three_homes_are_silent` replaces it with
scripted relays, and requires that its control with two silent homes plays everything. It has no malicious relay.

After a review, P2 allows the start by another author after an end marker only if it has no backlink. That is stricter than the first change.

## Review of `bb7fd742..166879c5`

An independent model read every change to an existing test, checker or script. It built and ran nothing.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| P2 in `gust-check` accepts another author's start after an end marker | Yes: P2 allows a start without a backlink | At first no: it also accepted a backlink to a rival's hash. **Corrected:** only a start without a backlink is allowed, with a test |
| The audit's live file may begin with vouched video | Yes: docs/failover.md promises that video | Yes. The new show is still exact, and each earlier part must be the streamer's, vouched for and no older than the viewer |
| Two expected failures search their seeds on ten threads | No, only slow | Yes: the same seeds, order and assertions |
| A late return raid starts one sequence later | Yes: it demanded a repeat | Yes. It compares whole sequences, and two new tests compare positions |
| A pipe plays the same seconds as a file before a late raid | Yes: it demanded a skip that docs/failover.md rules out | Stricter |
| `pipe_gets_a_gap_up_to_a_raid_that_no_video_follows` stores 40 parts, not 50 | Yes, for the same reason | At first partly: the case with 50 parts was dropped. **Corrected:** both run, and the plays are counted |
| `gap_of_a_pipe_ends_at_a_late_raid_and_continues_if_that_is_ignored` gets its notice later | Yes, for the same reason | Yes: the same assertions. The earlier timing is covered by the return raid's test |
| The expected failure of the memory limit became a passing sum | No | At first no: it left out assembly's minimum of 32 MiB. **Corrected:** it counts that, and is an expected failure and a known issue again |
| `rewind-waits-for-blocked-show.py` became a regression test | No, its bug is fixed | Stricter: it also demands the gap |
| `rewinds_play_only_the_branch_that_a_vouch_decides_for` compares after the exit | Too weak | Stricter |
| The two unit tests of `confirm_status` moved to `gust-net` | No | Yes: the same cases, now against the relays' time |
| The prefix test puts its prefix on shard holders | Yes, if it passed without the fix, as its author reports | Yes, and it now checks its set-up |
| `one_explicit_vouch_decides_between_two_automatic_ones` expects the only stored branch | Yes: it demanded a refusal of saved video | As exact, but the guarantee is smaller: the other branch can be returned while the chosen one is unreachable. docs/storage.md says so |
| The modelled downlink counts proxied parts | Too weak | Stricter |
| A catch-up gap in a browser test needs a stall just before it | Too weak | Stricter |
| The expected failure of a partial segment before a default fetch became a regression test | No, its bug is fixed | Yes: the same assertions |
| The lab's expected failure of a rewind at a restart gave way to two with scripted relays | It stopped failing, for an untraced reason | Yes for the wait, which is now deterministic. **Its 40 seeds are no longer run**, and could be kept as a regression test |
| Not listed: `waiting_pipe_ignores_a_show_that_ended_before_its_start` gains a clock error and a restart of the relays | Too weak | Stricter, though the wait without a restart is now 50 s, not 100 s |
| Not listed: the publisher's modelled relay refuses a control subscription to a channel that it blocks | Incomplete | No check changed |
| Not listed: a modelled relay that blocks a channel refuses its segments | Yes: a real one does | Stricter |
| Not listed: `gust-lab`'s `equivocate` uses `query_status_once`, the longest scripts start first, and test helpers gained parameters | No | No check changed |

The lossless tests' `suspend_until` now lets the modelled publisher store vouches and renew its notice. It had stopped those, but not its headers, which [failed seed 2000085](bug-first-revoked-range-is-not-searched-again.md). No check changed. An independent model read it, and judged the old harness wrong and the new one as strict.

## A skip to live in Firefox

In Firefox's encoder tests, a skip without a recorded stall is an expected failure for an [open bug](bug-firefox-skips-without-a-stall.md), and no longer fails CI.

## Review of the changes since 5733399f

Most virtual-time tests moved to `gust-testnet`, the protocol became gust.4, and CI was rebuilt. A test
can lose its force in such a move and still pass. A model that wrote none of these changes read every changed test, scenario, lab rule
and CI script, and compared the two sets of test names.

### Weaker, and restored

| Commit | What was lost | Remedy |
|---|---|---|
| 00dda866 | Archive tests that were written for five copies got supplementary ones, which can mask a missing repair or shard: "at least 5 holders" would hold with one liar counted | 8251250f runs them without. `shard_repair_keeps_to_the_rate_limit` keeps them, since a refused copy also makes a relay refuse shards |
| 3818cc16 | Reading a client's messages failed if the relay had closed its connection | 8251250f asserts that again |
| cc870b4a | A stage that a signal ended counted as no failure, so `scripts/test` below 16 CPUs and `scripts/release-checks` exited 0 | 4369c95d |
| 15a0a33e | The expected failure for ADTS in a pipe was deleted, though only files were fixed | Restored in `outputs.rs` |
| f9200fd8 | The model test went from 300 seeds to 240 as it began to judge `gust shows`. Seed 282 shows a confirmed list that omits a registered show | 284ece3c fixes the system, and the test has 300 seeds again |

### Changed with a reason

| Commit | Change | Verdict |
|---|---|---|
| ba8ce3d8 | A takeover has 70 s, not 60 | The promise is 60 s and a save. It takes 60.1 to 60.4 s at 5733399f and 60.3 s after (real processes, three runs each) |
| 856ab4fe | A rewinding viewer joins a raid by hand | The lab had charged it for a notice that by design it follows later. Other raiders are judged as before, and `rewinding_player_is_told_of_a_raid` covers the notice |
| 59393fbc | A relay that starts late is credited with the median relay's work | No earlier scenario has both late relays and `work_ratio_max`. The credit includes work that depends on load, so it is generous to an idle relay |
| c80f2d8c | The checker tells listening from running | The two are equal without the new kinds of fault |
| f30ab0dc | Expected failures run one constructed scenario | Their predicates are unchanged. The safety checks on the old seeds now run before a release, not in CI |
| 00dda866, f710b4f9 | Nine tests of keyless publishers, pinned shards and the listings of 0.5.0 are gone | So is their code. One test asserts the refusal, and a shard file of 0.5.0 still has its test |
| 00dda866 | A substitute test expects 7 holders, and a corruption test damages another rank | Both counts are still exact |
| 3a40baa2, 3818cc16, 62944a60 | Another transport model | Limits and assertions are unchanged. A heal in the live tests resets every connection across the cut, not only the busy ones |
| 01b0f7e0, 31711d2d, 55ab0cac, 7b394fb3, 7facf38a | Expected failures became passing tests | Each asserts at least its old condition |
| db5c0c39 | Two tests expect the error for a malformed `public_address` | A missing one is now valid |
| a893f9e0 | A test requires the warning "not registered" once ten of the first 20 ranks are gone | It allows no other warning |
| 28a7da50 | An idle publisher may also send each home one segment index | That is a new message with its own bound. The bounds on the others stand |
| 90703994 | The simulator gives shards their sizes, without the erasure code | Looser there, so that large scenarios can have wide storage. The tests of `gust-testnet` and those on processes run the real code |
| a6e977ba | `witness-fork-600` has other faults | Its first version passed, with forks that were found too soon to need a witness |

`.ci/run` still runs every check that it ran at 5733399f.

### Open

The publisher's scripted tests turn `uses_wide_storage` off. Since 75163fb7 that also turns off the sixth and seventh copy, so with their
20 relays they no longer test the default. With it on, 16 of 173 fail (simulated). The one that was traced uploads its first segments again, since a
scripted relay fetches no backlog, and then one copy. No test in virtual time bounds the publisher's latency or upload with 15 to 23 relays on a narrow uplink.

## Review of the changes since bc13e58a

Fetches, status queries and rewinds now decide by signed records, so many expected results changed. A model that wrote none of
the code read the diff up to `bb06a6c6`. It ran only the model test. A rejection says what a check would miss, not that the product fails it.

Two rules of the design justify most changes. A command that cannot confirm its output delivers it and exits 4. "Newest" means the newest
registered show.

### Rejected, and repaired

Each exemption was wider than its reason. The reviewing model made the repairs, and no other has checked them.

| Commit | Change | What it can hide | Smallest repair |
|---|---|---|---|
| fbc3d3d8 | `is_reported_takeover` makes a `restart` or `unknown` gap before another role's encoder a limit, unless the viewer exits 0 | The manual says "while the first encoder is cut off", which is not checked. A takeover always exits 4, and a thief is another role. So a gap over saved video with an honest holder in reach passes, even as `ViewerSkipsAvailableVideo` | Exempt no segment that is saved and available at the gap |
| fbc3d3d8 | `gust watch` now exits 4, which the oracle already excused | That exit skips `check_rewind_end` and `check_missing_end`, and excuses a missing start. After one killed run, a rewind on a recovered network may omit whole shows at either end | Where `must_succeed` holds, judge both ends as for exit 0 |
| 020eaecb | A cut segment is `UnprotectedLoss` if only colluders acknowledged it before its save | Later honest receipts are ignored. A fetch may return the cut version with exit 0 while an honest relay holds the whole one | Keep each receipt's position, and require that no honest one reaches the saved part |
| 0993259c | `FalseAbandonment` needs `is_trusted` | The reason is a revocation, but every run that shares a sequence with another is exempt too. That includes each cut-off encoder after a takeover | Exempt only an exported key that may be revoked |

With the repairs, seeds 0 to 299 and 310,000 to 311,999 (simulated) show no violation that the wider rules had hidden, so no repair was seen
to fail a seed. Seed 310,878 is still `UnprotectedLoss`.

The 2,000 seeds have other findings, which the repairs do not affect:

| Seeds | Finding | Judgement |
|---|---|---|
| 310,847 | A file exits 0 without a saved show, and has no gap for it | A wrong answer, of a rare known class |
| 310,368, 310,644, 311,138 | A pipe exits 0 after a `restart` gap over saved video before a takeover | A false reason, of a rare known class |
| 311,138 | `WrongBytes` and `FetchOmitsSavedVideo` | The oracle is wrong. It takes a run for one show, and since b271c04d a paused run can begin a second. Not repaired |
| 311,402 | An `expired` gap over saved video | The oracle is wrong: the video is a day old. Not repaired |
| 310,644, 311,115 | `StatusFailsAfterRecovery` | In the README, without an expected failure |
| 311,424, 311,877, 310,822, 310,895, 311,075, and four of `ViewerSkipsPendingVideo` | Rare known classes of viewers | Not traced |

### Looser, and accepted

| Change | Reason, and what is no longer checked |
|---|---|
| The oracles drop `is_findable_by`, and owe only registered shows | By design. But registration is the publisher's own report, no oracle requires it, and fetches and viewers get `UnregisteredShow` without a partition. A publisher that sometimes fails to register would only raise the count of a limit. The status oracle does require a partition |
| `three_lapsed_relays_beyond_a_partition_do_not_hide_their_show` required a failure. Its successor expects the earlier show | By design: a minority saves and does not register. The test asserts that, the warning, that the three have no quorum basis, and the whole show after the heal. The old promise is gone, since a default fetch returns an older show while a newer one is saved. The README says so. The test checks neither that fetch's exit code nor a read on the small side |
| An exported key's video needs a read quorum, not fewer than three silent domains | By design. The test has both sides of the threshold. With exactly half of the registrars, each side has a read quorum |
| Fetch tests expect `Pending`, `Unclosed` or `Unconfirmed` with exit 4, for `Unreachable`, `Partial` or `BeyondHead` | None claims absence. `assert_output` now compares the exact exit code and parts. A segment that a record states as saved still fails with exit 1 |
| A fetch's uncertain reason is no denial with exit 4 | By design. `Unreachable` beside an output is now a denial, which is stricter |
| `fetch/model.rs` accepts `Forked` or `Revoked` for an unsealed fragment, and no dispute for a revoked segment | None of those is played. It does not check that the reason is true; `fragments.rs` does for `Revoked` |
| An unconfirmed `offline` is not `FalseOffline`; CLI tests expect exit 4 for a killed publisher | By design. For a live or closed show, exit 4 counts as a failure. The deleted unit test that an interruption under 5 s is `live` has no successor: only "not confirmed offline" remains |
| `must_succeed` is false if most registrars have departed or collude | No read quorum can exist. It also excuses a named final show, which needs none; `only_a_final_show_or_an_exact_range_…` covers that |
| A model relay whose bootstrap relays have all left gets a running one | The scenario could not succeed before |
| `the_spool_carries_every_byte_…` accepts exit 4 after "not registered" | Every byte is still compared. Which branch runs depends on timing |
| Three restart tests expect exit 1 and an abandoned segment; the expected failure that demanded a seal is gone | The segment was never reported as saved, and its loss is now reported. That video is still not recovered |
| `restart_leaves_nothing_pending_at_a_hole_in_its_spool` replaces a resumption on three relays | It would also pass if the hole were recorded as saved. Its two neighbours assert `Abandoned` |
| `rewind_does_not_end_before_a_show_whose_holders_stay_silent` waits 290 s, not 400 s; a blocked last show is a gap | `gap_timeout` is 300 s, and two tests assert the exact gap |
| The expected failure for a killed publisher's backlog passes with `gap_timeout` at 30 s | A setting, not a fix: the default still waits five minutes |
| Scripted viewer tests state `Saved` or `Abandoned`, answer listings, or add a seal | The scripts supply what a publisher signs, and their deadlines stand. A file whose five archives are silent now waits 40 s at a restart, untested |
| `backlog_is_listed_each_second_of_a_long_outage` is deleted | Polling was removed on purpose. Nothing looks for an upload without a header or record that comes a minute after the last part |
| `one_relay_that_conceals_the_silent_others_shows_no_absence` is deleted | The client reaches no honest relay, which is an accepted limit |
| Tests of pointers, backlog notices, `EarlierRun` and `BlockedRun` are deleted | So is their code. Late ranks, abandoned backlogs and pending indexes have new tests |
| The lab's default seed is the exported list of all relays, not 3% of them | A real user has that list. It changes the workload of every scenario with links, and two expected failures pass for that reason. The crowd keeps one for a short seed. The partition does not, so isolation with a short seed is untested and not shown to be fixed |
| `fetch_keeps_its_connections_…` counts dials from 14 s, not 12 s | The fetch starts later. The count is now exact, and the interval still contains the resumption |
| Two CLI takeover tests expect the viewer to exit 4 | By design, since nobody closes the killed broadcast. The code is exact |
| Three wide-storage rewinds exit 0 and one exits 4, not 1 | By design, according to the read quorum that is left. The code is exact, and every byte is compared |
| The audit's pinned status accepts exit 0 or 4 | One relay is no quorum. The condition on its output and the deadline stand |
| `status_fails_while_three_domains_are_silent` first waits until the relays have caught up on records | A precondition, and the assertions stand. A new cluster can thus answer unconfirmed although it is ready |
| Offline reissues pass `--unlisted drop` or expect exit 4 | The default became stricter |

### As strict, or stricter

| Change | Reason |
|---|---|
| Six tolerated classes of the model are now forbidden, and two moved from frequent to rare; availability targets must be met | Seeds and the bound of ten are unchanged. No class became tolerated. `StatusFailsAfterRecovery` is forbidden, yet its author saw it in 3 of 2,000 other seeds, and it has no expected failure |
| `WipedSideHasQuorum` is gone, and the leases family wipes a whole side | The same answer now fails at once |
| `FalseOfflineReason` checks every saved show; exit 0 after an `unknown` gap is `FalseEnd` | New conditions |
| The checker requires that a record names a save's holders, not that they have searched ranks | It is the new promise. It sees that the record was signed; `first_save_is_stated_durably_…` checks that holders keep it |
| The checker measures recovery from a permanent crash, and joins in the warm-up | Only new figures |
| `successful_fetch_has_or_names_every_saved_segment` has records | Same faults and 10 s. It no longer checks that revoked segments are named, which another test does. The colluders' test lost an exemption |
| The other expected failures became ordinary tests | Each asserts at least its old condition |
| The status tests moved to real state machines | Same outages and limits, except that the scripted bound of 12 s on a query is gone |
| Index tests hold the identity key to the exported key's bounds; an idle publisher sends at most 61 statements a home and minute | Stricter, and the same total |
| `repeated_want_is_answered_once` allows an immediate offer | The total is still one header |
| The simulator's disks share records and segments, and keep the marker | The same durability. The marker is written at once, and survives a destroyed disk as its file would |

### Not read

New tests, except where they replace an old one; the wire vectors; the fuzz targets; the checker's reports; the simulator's diagnosis and
the last part of its transport diff. The renames in `gust-media`, the move of the RTMP tests, `web/test`, `gust-wire`'s tests and unit tests
inside `src` were only searched for removed assertions or lines.

## Three scripts and a malicious relay, after the readers moved to records

A second model checked these by reading.

| Change | Verdict |
|---|---|
| `saves-beyond-searched-ranks.py` forbade exit 0 with the earlier show while a minority had saved a newer one. It now requires that publisher to say "not registered", and the exact newer show after the partition | Accepted: the newest show is the newest registered one. The README lists the limit |
| `fetch-waits-for-restarted-relays.py` required a wait for two restored relays of eight. It now requires the exact show without a wait | Accepted: five intact relays are a quorum. Only `broadcasts::lost_disks`, in memory, still checks that a restored relay does not count |
| `default-fetch-skips-overlapped-broadcast.py` no longer forked, since a cut-off encoder withholds its branch. Each encoder now has its own relays | Accepted: the four assertions are unchanged. The thief's link was added back after the check, as it reached the other relays without it |
| A viewer pinned to a delaying relay was truly live at 2 s in 5 of 8 runs, by reading other holders through it. That relay now delays proxied parts too | Accepted: the test is unchanged |
| The audit accepted a viewer's exit 4 after any kill of a publisher | Rejected. It now does so only if that state directory has not run again |

`replace-every-relay.py` passed inside the full checks in 542 s, which took them over 12 minutes. It is now a release check.

## Review of the changes since 8f5a90da

A model that wrote none of the code read the diff up to `708f0933`. Its runs used unoptimized binaries of `12cf2634` on an overloaded machine.

### The default part length

The default fell from 200 to 50 ms. 26 scenarios and four lab tests then began to state 200 ms. Their workload and bounds are as before, but
they no longer test what users run. Simulated, on each scenario's own seed:

| Scenario | 200 ms | 50 ms |
|---|---|---|
| `outage-small` without its exemption | Passes | Live share 0.980 |
| `cold-start` | Join p99 1.4 s | 15.6 s, and live share 0.987 |
| `pause-busy` | Recovers in 5.7 s | Never recovers. Live share 0.913, save p99 23 s |
| `pause-long` | Saves in time | Two saves are late, and one takes 23 s |
| `revocation-in-overload` | Live share 0.59 | 0.23. The revocation still arrives within 10 s |
| `partition-of-a-region` | Live share 0.992 | 0.990. No viewer is isolated |
| `leak-partition` | Not run | One viewer is not live for 5.3 s, so its test would fail |
| `region-loss` | Passes | Exceeds the bound on work by 22% |
| `pause`, `partition`, `restart` | Exceed only the bound on work | The same |
| `slow-sources`, `renditions`, `steady-slow-links` | Only the last was run, and passes | Pass. `slow-sources` has 93.8% at the highest rendition, against a bound of 93% |

No run broke a safety property. These runs precede 910a97da, which changed the recovery from a pause, and the coalescing of parts on a busy relay.
Only `outage-small` was run after both, and still fails (0.986).

**Looser, and only partly repaired.** The first two rows now have expected failures at the default, the second among the sweeps. The others have none.
`gust-lab explore` draws 100, 200 or 500 ms for its random faults and never the default; another draw would change its regression seeds.
The streamer of `gust-testnet` keeps 200 ms. At 50 ms nine tests fail, since their kills abandon the open segment; that cause was inferred, not traced for each.

### Rejected, and repaired

| Change | What it could hide | Repair |
|---|---|---|
| The browser tests counted a message as media above 1,500 bytes, which most parts no longer reach | A healthy stream had six "stalls" in 12 s, so any skip to live was explained. No line of the check had changed | 512 bytes. The 11 encoder streams then passed in Firefox, once |
| The ingest test took the time from the first sound to the last for the amount of sound | Silence in between | It counts the seconds that had sound |
| The model ran a seed five minutes longer after any `ViewerFailsAfterRecovery`, if any segment was unsaved | A pipe that hangs, although it never waits for pending video | Only for a viewer that is no pipe and still runs, and not for a thief's segments |
| Any list of shows across the end of a partition was a limit, if any relay colluded | Every fault of that read | A registrar on the other side must collude |

### Looser, and accepted

| Change | Reason, and what is no longer checked |
|---|---|
| That narrower limit, and `HoldersOutOfReach` | Both are wrong answers that failing seeds showed, and the product still gives them. They are listed limits without an expected failure |
| A read may fail with exactly half of the registrars gone, and a range across a pause exits 4 without a quorum | By design: a read needs a strict majority. The tests have both sides of the new threshold |
| A player's gap at a restart is `unknown`; the audit accepts exit 4 after a thief's `unknown` gap | By design. The audit does not check that the thief caused that gap. Exit 0 after one is still a violation |
| A fetch that exits 4 with a thief's rival is not also `FetchOmitsSavedVideo` | The rival is judged by itself |
| The audit's thieves start 60 s later, in a longer partition | A publisher now waits that long before it takes over. The checks are the same |
| `known_issue_overload_stalls_established_viewers` is a sweep of 20 seeds | Its own seed passes, and the issue remains. It runs before a release, not in CI |
| `saves-beyond-searched-ranks.py` waits up to 120 s for the first save and then 20 s, not 30 s in all | The old test was wrong: a publisher finds three relays among 36 after a random time. Its assertions stand, and a test in virtual time bounds the warning at 11 s. Nothing bounds that search below 120 s |
| An idle relay may have 6 MB of anonymous memory, not 30 MB in all | The old figure was mostly the unoptimized program file, which has grown: the old test failed four runs of four, and a relay has 34.5 MB, 3.8 MB of it anonymous. No test bounds the total of a release build, which was 25 MB at 8f5a90da |
| The new test that jitter is not doubled allows 170 ms, not 140 | The buffer gained a frame of headroom. Twice the jitter is 200 ms |
| On a canvas, an underrun is 12 paints without a change | A canvas has no event for it. A freeze under 200 ms is not seen |
| Most live browser tests run on WebCodecs | Six, and the encoder streams, also run on Media Source Extensions, and all do before a release. That is in Chromium only: Firefox's skip on that fallback is untested, not fixed |
| Most browser tests of renditions send encoded tracks instead of using `--renditions` | A busy publisher omits a transcoded rendition. Two browser tests and the command-line tests still transcode |

### As strict, or stricter

| Change | Reason |
|---|---|
| `file-omits-end-of-overtaken-segment.py` is deleted | It was run once more, and all four files exit 4. A test in virtual time asserts the same |
| Eight rare classes of the model are forbidden, and the ninth may occur in 2 seeds, not 10 | Stricter. The seeds are the same |
| The oracle tells shows from runs | A run may split only around another run's broadcast |
| Command-line tests wait for two to four times as many parts; `slower_link_adds_its_transmission_time` has a quarter of the bounds | The faults still fall in mid-stream, and the relative tolerance is the same |
| Two store tests write more segments | Segments are smaller, and must still fill the quota |
| The scheduler's fixture has 200 ms of silence, not 1,000 | The assertions stand, and longer silences have their own test |
| Browser tests read the canvas as well as the video element | Frames are still identified by their pixels. An unexpected fallback fails a test |
| Tests of former blocks and former rosters are deleted | So is their code |
| The checker and the comparison gain `best_rendition_share` and a mean delay | No definition of join time, latency or CPU changed. A scenario without `part_ms` has another workload, so its figures do not compare with earlier ones |

### Not read

The wire vectors, the fuzz targets, the new tests in virtual time, and the simulator outside its transport. No test was rerun with its fix reverted.

## Replacements of flaky tests before 0.6.0

A model that wrote none of them read each change, and asked whether it checks the same promise, hides a fault of the product, or adds a race.

| Change | Verdict |
|---|---|
| `catch_up.rs` waits until the one disk that it keeps has the last record. Without that, a closed show was once listed as `open`, with exit 0 | Accepted. That answer is incomplete, not wrong: `open` says that no close is known, and a fetch then exits 4. The close was on three of five disks, and all three were erased, which no promise covers. Within the promise, `loss_at_exit` lists 24 of 24 shows as closed |
| `kill_relay` waits for the process's exit, not for its port | Stricter |
| `watch.rs` reads the title after a save of the second run, not after any save | Accepted. The first save can be the killed run's, and nothing bounds the time until a new title |
| `shows.rs` polls through empty output | Accepted once any list with exit 0 had to be the expected one, which is stricter than before |
| Viewers get SIGTERM before their record is read. Tests wait for a viewer's start, a listener, a reload and the catch-up on records | Accepted. These are preconditions, and every assertion stands |
| The killed publisher's clip is cut at three chosen layouts, not at a random moment | Stricter. The flakiness was a bug of `gust export` and the player, which is fixed |
| `history.rs` kills at parts 1 to 4 of a segment whose predecessor is saved. The upgrade test ends its show instead of killing it | Accepted. The first is still in mid-segment, and the second tests stored files, not a crash |
| Test publishers are fed on a fixed schedule | Stricter: back-pressure no longer slows the input |
| `repeated_partitions_…` broadcasts for 80 s, not 70 | Accepted. The old test was wrong, since its broadcast could end early with every promise kept. Faults and limits stand |
| Two SRT tests loop their clip, and compare its start | Accepted. The same frames, loss and seed. Other tests assert the shutdown |
| Browser tests wait for the publisher's events instead of sleeping. Unpromised waits last 100 s, not 10 or 60 | Accepted. The bounds of 5 and 10 s stand. Two killed publishers have now saved everything, so only other tests recover a spool |
| The honest relays are held back until the altering one is rejected. The jitter test first forces an underrun | Accepted. Both remove a race, and keep their assertions |
| The model's oracle drops two excuses, and does not count "may not be saved" as a false abandonment | Stricter. That message claims nothing, and three tests still require the definite one |
| The tutorial's test encodes a tiny picture | Accepted. An encoder that is slower than real time is rightly not live |
| Real-time tests start after the CPU-bound ones | No test is dropped. They no longer run beside that load, which was never a stated workload |
| Lag in the browser counts from the publisher's own events, less its longest stall beyond 100 ms. A delayed feed must be `stalled` once all that arrives is 5 s old | Accepted. The check of each frame's lag covers the time before. On a busy machine that allowance also excuses a stall of the publisher, which `suspend-signs-backlog-as-fresh.py` still tests |
| The slow link's queue is fixed at 128 KB. Linux had grown it to as much as 5 MB | Accepted. The rates stand. No test now has a queue of 40 s, which no promise covers |
| A stop of the browser's paints or audio clock excuses a skip, as a stop of its timers did | Accepted. An element that lacks data is not excused |
| The WHIP test compares the sound with what the browser says it sent, not with 19 s | Accepted: all but 0.5 s, where 1.4 s could be missing before |
| The checker counts an offer as joined to a part that has all its bytes | Accepted. The offer keeps its own latency sample, and a part is fresh only for its own duration |
| Five homes that stop together are tried as `[0, 1, 2, 3, 4, 5]`, not `[0, 1, 2, 5]` | Accepted. The bounds of 2 s and 1.3 copies stand. That case rose from 1.6 to 1.9 s |
| Two expected failures of the default part length became tests, and one remains over 24 seeds | Accepted. The scenarios and assertions are the same |
| `catch_up.rs` also waits for the leases on the disk that it keeps | Accepted. Without them the relays answer "unknown" until the next renewal, which costs time and no answer |
| The input age of video comes from its timestamps, not from 200 ms for each part | Stricter. With 50 ms parts the old bound could not fail |
| The input age test of bytes feeds for 30 s, not 24 | Looser, and accepted: the return to live has 19 s, not 13. The manual allows 20 s, and a test in virtual time bounds it. The 5 s of `live` stand |
| The test of input above the signing rate uses a pipe of 1 MiB | Accepted, with a cost. Through a small pipe, a starved writer's backlog can look fresh. That is the documented limit on delay before the source's write, and no test shows it now |

## Since 0.6.0

A model that wrote none of them read every change since `d71aad3f` to an existing test, harness, checker, oracle or script, from the diff. It asked whether the old test was wrong, and whether the new one is as strict, hides a fault, adds a race or can assert nothing. It reverted no fix to see a test fail, and ran no browser test or script.

| Change | Verdict |
|---|---|
| `an_uplink_that_narrows_…` leaves required copies out of its 1.3 copies | **Rejected: it hid a regression.** Its 3 s end just before the copies delay the stream. Run on for 40 s in virtual time, the slowest part takes over 6 s, and 461 ms at `d71aad3f`. Two copies of 830 ms start before the uplink looks saturated, and failovers then keep it full. Deferring copies for 1 s after each saturation changed nothing. The simulator, with real relays and uplinks of 1.3 and 2 times the stream, shows no change after crashes or withholding, and on the wider one a median of 410 to 549 ms, not 190 to 209, after a pause of 5 s (three seeds). Still open, as `known_issue_required_copies_delay_live_parts_on_a_narrow_uplink` |
| The same for `a_failover_past_two_withholding_homes_…` | Looser, since required copies no longer wait for a budget. Neither test bounded the total, so a repeated upload passed. They now allow 1.7 and 1.6 copies in all, and measure 1.59 and 1.51 |
| `hls_gateway_receives_a_revocation_while_it_drains`, a new test | Rejected: it passed without a check if the revocation took over 8 s. It now repeats only such a run, and fails after five |
| The minority's show is unconfirmed until the next run, in place of an expected failure of the fetch | Accepted for the reader, who cannot see that show. But no fetch was left in the test. It now fetches the show after the next run |
| `durability.rs` returns the publisher's result instead of asserting success | Two tests had lost that assertion. They now require success, and the exact `NotSpread` |
| The model's seeds of a false gap reason became an ordinary test | It forbade one class, where the expected failure counted every violation. It now forbids all |
| The oracle excuses a fork of encoders that have met only by a limit of the quorum | Stricter, except that it excused encoders which nothing separated. Repaired. The model draws no pair that meets before its partition, so only `fencing.rs` tests those |
| A full relay's 503 may come for any of 1,000 browsers | Rejected: nothing bounded those admitted. They are now at most eight, and six a second |
| Publishers in a minority, or without enough relays, return `NotSpread` or `NotRegistered` and exit 4. Unspread files stay | Accepted. The old tests required a false confirmation or a deletion. Nearly all name the exact error. `audit/shows` accepts any 4, as it does any 1, so it cannot see a needless one |
| A show on disks that take 8 s ends with `NotRegistered` | Accepted, with a cost: the answer is cautious, and the rewind must still be whole |
| A pinned rewind, and one over an undecided fork, exit 4. The audit allows 4 after a thief's `broken_link` gap | Accepted. The bytes are the same. The audit does not require that 4 |
| The oracle accepts a signed end before a final `revoked` gap | Accepted. The end must be signed and adjacent, and the gap is judged by itself |
| A standby that reaches a minority waits for the partition to heal | Accepted. The old test required the takeover that forks. The bound on the start stands |
| An exported key does not play on one of three relays. Seven viewer tests of the identity key now publish with it | Accepted. The old tests required a wrong answer, or relied on one. The identity key on one relay has its own test |
| A vouch for a standby displaces only the shared sequences | Accepted. The old result remains for an exported key's tail |
| Two tests of blocking holders set `withhold_blocked` | Accepted. The assertions stand, and the default has its own test |
| The same `--record` works after a kill | Accepted. The killed file must be unchanged, and a finished one is still refused |
| The test of a power loss also erases synced files. A restored backup may abandon nothing | Stricter |
| Scripted publisher tests that count links or uploads keep five copies, and the others use wide storage | As strict as before. The former do not test the default |
| The address cap is checked by which messages reach the node | As strict |
| The lab and the model check copies, spreading, deletion and registration, cap each accepted limit, and tolerate no lost fetch. The audit excuses a loss only after the publisher's exit | Stricter. The checker's fixture allows 120 s for copies, and `copies.rs` restores 30 s |
| The lab's fetches get the seed list. Its refusals carry the records of the client's channel | Accepted. `gust fetch` has the same seeds, and the checker promises more fetches for it. The lab does not model the six browsers a second |
| Expected failures accept only their own class or property. Two became tests | Stricter |
| `absent-fifth-fails-fetches.py` redraws if a show loses ten of its 20 registrars | Accepted. That is 0.011% of the shows, under the 0.1% that may fail, and exit 4 is right there |
| Each real-time test has its own namespaces, and 32 run at once, not 46 | Accepted. No test is dropped, and that load was never a stated workload |
| Browser tests wait for a pause, a registration or published media. One queues its input behind stopped relays, not behind a primary | Accepted. These are preconditions, and a standby now discards that input |
| Unit tests of the recent revocations, the count of unspread segments and expired blocks are deleted | So is their code. `durability.rs` and `refusals.rs` test what replaced it |
| New messages, names and signatures; `--from` parses to `KeyframeBefore`; the memory store keeps its retention clock; an encrypted SRT seed | As strict |
| `gust verify --network` exits 4 while 21 of 30 relays are destroyed | Accepted. There is no read quorum, and the payload is still compared |
| An exported key plays after 10 s beside three busy relays of five, where a new test had required it to wait | Accepted. Their refusals carry the records, and the test also requires that a revoked key never plays |
| The test of a backlog behind a full link is split between `gust-ingest` and the clock | Accepted. The same 35 links must never count as paced, also when padded, and the age is exact. They run 60 s, not 200, and neither half starts from a healthy link |
| The test of a new authority also moves `authority.compared` | Accepted. That is the documented upgrade step, and the assertions stand |
| The expected failure of a rewind after a vouch for a standby became a test | The same assertions |
| That bug's script was rerun with `--gap-timeout 5s` | Not accepted as its rerun: with the default, the rewind still waited after 20 s. A vouched segment that no relay holds delays a rewind, and no test shows that |

## From c4f6bfad, the work on speed

A model tester who had not written the change gave each verdict, unless the row says otherwise.

| Change | Verdict |
|---|---|
| The model's checker accepts a vouched junction, a kept tail, pending video and a side that lost its disks | Less strict at first, in three of the four. They were tightened as the tester asked, and read again below |
| The slow readers acknowledge as real clients do | Justified. Any `Sent` then counted as the segment's end, so the test now requires the last |
| The expected failure of a saturated pause also judges saves | A stricter promise, but the expected failure is easier to satisfy |
| In `count_gossip_before_a_fork`, the dropping homes are honest as contacts | **Weaker.** The original fault is back in the test of substitutes. The other test misses its count with it, although the fork is found, and is now an expected failure beside the narrower test. Its author traced that to both origins drawing a dropping contact |
| `repeated_want_is_answered_once` ignores gossip. The substitute's test expects one home fewer. The starvation's expected failure became a test | As strict |
| The probe times of an unanswered request follow the new schedule. The spool's listing skips spread files | Read later: see below |
| An MPEG-TS picture is yielded with the first packet of the next, not with its own last. Five expected failures of ingest became tests | Read later: see below. The old test required the guess that lost pictures |
| The expected failure of long round trips has seed 2 | Read later: see below. Seed 1 began to pass, and seeds 2 to 7 show the bug |

## From c4f6bfad: the rows that had no second reader

| Change | Verdict |
|---|---|
| The model's checker accepts a vouched junction, a kept tail and a side that lost its disks, as tightened | Accepted. The junction needs a vouch before the read, for that run. The tail needs the identity key and a saved rival. The side needs every publisher to stop before the heal, and its share is capped |
| The model gives a segment that "may not be saved" five more minutes | Accepted. That is the documented wait, and the viewers must then have exited |
| The probe times of an unanswered request follow the new schedule | Accepted, with a cost. The times are exact, and the first is the same. A relay that answers it and then dies gets the second 3 s later |
| The spool's listing skips spread files | Accepted. Those are kept by design. The spool must still be empty, and the torn write still hits its newest file |
| An MPEG-TS picture is yielded with the first packet of the next | Accepted. The old test required a guess. The new one is exact at every packet, where the old one allowed 11 late pictures |
| Five expected failures of ingest became tests | The same inputs and assertions |
| The expected failure of long round trips has seed 2 | Accepted. The new seed keeps an open bug visible, and makes no promise pass. Seeds 3 to 7 were not rerun |

No duration that this range added deletes data, signs a statement or confirms an answer.

| Purpose | Constants |
|---|---|
| Compare media timestamps, not a clock | `MAX_JITTER_MS`, `MAX_OVERLAP_MS`, `MAX_PRIMING_MS` |
| Pace work | `MAX_PACING_INTERVAL`, `GROUP_INTERVAL`, `BUSY_INTERVAL`, `MAX_BACKLOG_PAUSE`, `REBUILD_INTERVAL`, `MAX_HEDGE_DELAY`, `CHECKPOINT_JITTER` |
| Probe or keep links | `ANSWER_HOLDOFF`, `ESCALATION_DELAY`, `PROBE_TIMEOUT`, `MIN_REPROBE_INTERVAL`, `MAX_PONG_DELAY`, and `UNUSED_TIMEOUT` from 10 to 28 s |
| Choose sources, or estimate load | `MIN_TRIAL_GAIN`, `FIRST_TRIAL_INTERVAL`, `COLD_RELAY_COST`, `MIN_BACKLOG_DURATION`, `MIN_STANDBY_DURATION`, `WAITING_DELAY`, `WAITING_INTERVAL`, `MIN_PAUSE`, `ANSWER_MARGIN`, `LARGE_PEER_LIFETIME`, `SEGMENT_DURATION`, `AVERAGING_DURATION` |
| Decide that a directory's show is not live | `MIN_SILENCE_MS`. It needs an answer 15 s after the head, so silence alone decides nothing |

## From 405744d5

| Change | Verdict |
|---|---|
| The expected failure of small audiences became a test of the bound that pages show | Weaker at first, since lying relays still move `viewer_count` and the order of lists. It is back unchanged, beside the new test |
| The simulator charges a large frame once if a single packet arrives during it | Accepted, with a cost. The double charge was wrong, and the long-term rate holds. Single packets can now burst by one part on an idle link. The model errs low on the one real comparison, 17% not live against 25%, and earlier figures of slow links are not comparable |
| The lab's streams can have large keyframes | As strict. The defaults give the same sizes |
| The expected failure of a failover on a slow link tries seeds 10 to 21 | Accepted. A stricter promise, so the expected failure is easier to satisfy. Each seed that runs must keep the other properties |
| The unit test of a slow backlog moved to `SlowLink`, and its backlog must last 1 s, not 300 ms | Looser, for a reason: the short one misjudged fast links. A new scenario with keyframes checks the effect on four seeds |
| The oracle excuses two lost disks if the publisher exited `NotSpread` with that segment in its spool | Less strict, and accepted. That is the documented limit, the file must exist, and the share is capped |
| The oracle allows exit 4 for an open show once a thief's revocation is submitted | Accepted. The relays may have it, and the show beneath must really be open |
| The oracle compares a kept tail only with the overlapping broadcast | Accepted. Earlier broadcasts are no rivals. No seed in the suite pins the case |
| `gust-model` runs the default part length | Accepted. The suite's seeds keep their workload. The release check no longer runs parts of 200 ms or 1 s |
| Half of the model's lease seeds from 1,000 on are new scenarios | Weaker at first: the pinned seed 47110153 was among them, and lost its case. They now end at 40,000,000, so every earlier pinned seed has its scenario |
| The model's clients get up to five successors of relays that have left | Accepted. Only the new scenarios have such relays |
| The test spool recognizes a snapshot once the original writes again, and a power loss clears that marker | Accepted. A unit test shows the same on real files. A snapshot that includes the machine's memory is not modelled |
| Four expected failures became tests: a disk snapshot, an earlier release's video, departed holders and a returned primary | Stricter. The set-ups are the same, and the exit codes are exact |
| The test of a copied state file also restores a hard link | Stricter. It no longer passes vacuously without creation times |
| The sum of a relay's memory limits became a simulation of the measured budget | Accepted. It adds the smallest limit and three buffers. It assumes growth of at most 1 Gbit/s, and measures no real process |
| The dial limiter's test allows four dials, not three, to a failing relay | Accepted. That relay now also lies to probes, and the seven dials are bounded in every 300 s of a longer outage |
| The phone test waits for the controls to fade, not the bars | Accepted. The old test required the bug, and the bars must now stay |
| The transcoder's test adds open GOPs and intra refresh. `gust list` must state a bound. "Replay" must disappear | Stricter |
| Helpers are split or shared; the quota takes two clocks; renamed constants and messages | As strict |
| The expected failure of a clip's late video became a test | The same input and assertion |
| The expected failure of ambiguous timestamps has seed 506766 for 506385 | Accepted. The old seed is fixed, and is now in an ordinary test |
| The browser test of an expired moment waits for a 200 ms timer in the page, not for under 4 s | Stricter. The page's own poll runs first on any machine |
| Two browser tests pause before a rename, wait for an end marker, and seek by the published media | Accepted. These are preconditions, and one assertion is added |
| The dashboard's SRT passphrase has a `!`. A segment that no record counts must not be registered | Stricter |
| The nginx test discards Firefox's reports of blocked requests at its end | Accepted. They arrive at any time, and only those that name the embed's policy are discarded |
| The test of a clock that steps back also restarts the relays. The memory test doubles a limit with the product. One more fixed timeline seed | Stricter |
| The test of a revocation in an overload gives the checker 10 s, not the scenario's 2 s | **Looser, and accepted.** The limit changed after a failure. But the promise and the test's own assertion are 10 s, and the old run failed a viewer that left uninformed after 3 s. It now also requires P6. Such short sessions are no longer judged |
| The oracle excuses an `unavailable` gap within one sequence before a takeover | Less strict, and accepted. The documented limit covers it: the segment is unsaved, the exit is not 0, and the share is capped |
| The simulator gives relays samples of their uplink | Accepted, with a cost. It reports a full link only below the configured rate, which a real relay cannot know. So no simulated test can show a false limit on a healthy link |
| The expected failure of saves under reduced bandwidth became a test | The same scenario and assertion, on those samples. The slow recovery has a new expected failure |
| The test of a common clock offset needs three earlier clocks of three, not two | Accepted. That is the new rule for ties, and both directions are now exact |
| One of two expected failures of a first run among colluders is deleted | Accepted. The other has the same set-up, and also requires that no honest relay has the video |
| The test of another network's store starts with the foreign record, and then accepts a store with both | Not checked by a second reader. Its first version required the refusal that a tester found to be a regression |
| The front page's test answers no request after its first, and the remote dashboard's uses the machine's own address | Not checked by a second reader. Both answer the reader's warnings, and the assertions stand |
| The WebTransport outage test requires probes during the outage, and an answer to a probe of its own | Not checked by a second reader. It required that the player's probe was answered by the first frame, and failed twice. By reading, the limiter's occasional dial without a probe can succeed first. The unit test still requires that a dial follows an answer |
