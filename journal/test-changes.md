# Are the changed tests as strict as before?

**Problem.** Since 5733399f, most virtual-time tests moved to `gust-testnet`, the protocol became gust.4, and CI was rebuilt. A test
can lose its force in such a move and still pass. A model that wrote none of these changes read every changed test, scenario, lab rule
and CI script, and compared the two sets of test names.

## Weaker, and restored

| Commit | What was lost | Remedy |
|---|---|---|
| 00dda866 | Archive tests that were written for five copies got supplementary ones, which can mask a missing repair or shard: "at least 5 holders" would hold with one liar counted | 8251250f runs them without. `shard_repair_keeps_to_the_rate_limit` keeps them, since a refused copy also makes a relay refuse shards |
| 3818cc16 | Reading a client's messages failed if the relay had closed its connection | 8251250f asserts that again |
| cc870b4a | A stage that a signal ended counted as no failure, so `scripts/test` below 16 CPUs and `scripts/release-checks` exited 0 | 4369c95d |
| 15a0a33e | The expected failure for ADTS in a pipe was deleted, though only files were fixed | Restored in `outputs.rs` |
| f9200fd8 | The model test went from 300 seeds to 240 as it began to judge `gust shows`. Seed 282 shows a confirmed list that omits a registered show | Open: `gust-model replay 282` shows it |

## Changed with a reason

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

`.ci/run` still runs every check that it ran at 5733399f.

## Open

The publisher's scripted tests turn `uses_wide_storage` off. Since 75163fb7 that also turns off the sixth and seventh copy, so with their
20 relays they no longer test the default. With it on, 16 of 173 fail (simulated). The one that was traced uploads its first segments again, since a
scripted relay fetches no backlog, and then one copy. No test in virtual time bounds the publisher's latency or upload with 15 to 23 relays on a narrow uplink.
