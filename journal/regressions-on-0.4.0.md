# Do the regression tests fail on 0.4.0?

**Problem.** Each wrong answer of 0.4.0 (`cf5a3b9`) got a fix and a test, but most tests were written after the
fix and had never failed. A model that wrote neither ran them against the old release.

**Method.** A test of the `gust` command ran unchanged, with the old binary mounted over the new. Where it then
failed only for a missing option or message, or where the test calls a library that 0.4.0 lacks, a script ran the same
input through real processes of both versions. Each ran once. Every test named here passes now.

## The test itself fails on 0.4.0

| Fault | Test, in `crates/gust/tests/cli` | Result on 0.4.0 |
|---|---|---|
| Input that waited is live | `bytes_that_waited_for_a_paused_publisher_are_not_live` | Live at 11.6 s |
| | `video_that_waited_for_a_paused_publisher_is_not_live` | Live at 10.5 s |
| A fast pipe is live | `a_pipe_above_the_signing_rate_is_not_live_…` | Live at over 5 s, reported as 1.5 s |
| No gap from a thief's video to the owner's | `the_change_from_a_thiefs_video_to_the_owners_is_a_gap`, **added** | One play follows the other |
| `status` is live without an encoder | `status_is_offline_while_the_publisher_has_no_input` | `live` |
| `status` is offline on full relays | `status_is_never_offline_while_the_relays_are_full`, **added** | `offline`, exit 0 |

The first added test had only a version with scripted relays, and the second fault had no test.

## The fault shows on 0.4.0 with the test's input

| Fault | Test | 0.4.0 | Now |
|---|---|---|---|
| Backdated freshness stops the stream | `backdated_statement_does_not_stop_the_real_stream` | Never live, 1,696 honest messages rejected (scripted relays) | Live |
| Backdated freshness makes a late feed live | `backdated_statement_does_not_make_a_late_feed_live` | Live at 15.4 s, also by an expired key (scripted relays) | Not live |
| A self-made key has a relay's rate | `only_a_certified_key_gets_the_message_rate_of_a_relay` | 8,000 messages in 51 ms | Over 2 s |
| Two networks mark a channel | `a_viewer_of_two_networks_cannot_mark_…` | Both `compromised` | Both `live` |
| A replaced authority stays in force | `a_new_authority_key_voids_the_leaked_one_…` | Its grant publishes; a new relay answers 503 | Refused; 200 |
| A denied relay | `denied_relay_says_so_…` | `/readyz` 200, `doctor` exits 0 | 503, 1 |
| An expired relay | `expired_relay_says_so_…` | 200 | 503 |
| A relay without peers | `relay_without_any_peer_is_cut_off_…` | 200 | 503 |
| A full quota | `full_relay_stays_ready_…` | `doctor` exits 0 | 1 |
| The player without `src` | `embedding.test.ts` | "Verified live" | Idle |
| Messages without a picture | `messages_without_a_picture_take_no_time` | 20 s become 33.6 s | 20.0 s |
| Different time bases | `tracks_with_different_time_bases_are_aligned` | 17.5 s | 20.0 s |
| A late track | `a_track_may_start_late_pause_or_stop` | 66 of 600 frames, no audio | All frames |
| `verify --output` writes an unreadable file | `an_output_that_lacks_media_is_an_error`, `every_file_holds_a_track_that_starts_late_…` | Exit 0, 4,213 decoder errors | Exit 0, none |
| No sequence header | `aac_is_carried_in_adts_and_without_a_sequence_header` | No audio | All frames |
| A trailing byte in the SPS | `the_end_of_a_sequence_parameter_set_may_be_malformed` | Encoder disconnected | All frames |
| No extended timestamp | `continuation_chunks_may_repeat_or_omit_…` | 240 of 600 frames | All frames |
| A key with a query string | `the_stream_key_is_found_in_every_url_form` | Refused | Accepted |
| The end of `rtmp2sink` | `the_encoder_closes_first_after_a_normal_end` | Exit 1 | Exit 0 |
| HLS from another origin | `a_live_playlist_starts_at_a_keyframe_and_allows_any_origin` | The fetch fails | 200 |
| hls.js joins a long group of pictures | The same | 29 frames | 363 |
| The player joins one | `encoders.test.ts` | Not live for 11 s | Live |
| Audio stops | `encoders.test.ts` | Stalled for good | Live |
| Intra refresh | `encoders.test.ts` | Stalled from 14 s | Live |
| 5.1(side) audio | `encoders.test.ts` | Never live | Live |
| A still picture of 8 s | `encoders.test.ts` | Stalled for 5 s | Live |

The still picture needs `-max_interleave_delta`: without it ffmpeg sends nothing for 8 s, and both versions stall.
The freshness faults never showed on real processes. The lab's own faults are in
[checks-that-can-fail.md](checks-that-can-fail.md).
