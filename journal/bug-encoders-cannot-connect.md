# Encoders got no answer, or a false cause

A model tester found each with real programs. Most ended in a timeout, with nothing in the log.

| Encoder | Cause | Fix | Test |
|---|---|---|---|
| SRT or WHIP at a wildcard's second address | The system chose the source of replies | `quinn-udp` replies from the address that was called | `a_wildcard_listener_replies_from_the_address_that_was_called` |
| ffmpeg 8.0 by WHIP | Its STUN request has no PRIORITY | An authentic request gets one before str0m parses it | `only_an_authentic_request_gets_a_priority` |
| SRT with FEC, in file mode or bonded | The library cannot parse the extension, or ignores it | A rejection, with the cause in the log | `a_caller_with_forward_error_correction_is_rejected` |
| SRT devices with `u=KEY` or `KEY#option` | Taken for a wrong key | Accepted | `consecutive_encoders_keep_their_frames_and_their_sync` |
| Firefox by WHIP | It sends nothing to a loopback candidate | A wildcard listener also offers an interface. At the default address, the timeout names that remedy: Gust opens no port beyond loopback unasked | None in CI |
| RTMPS with a version 1 certificate | Every error of rustls blamed the key | One message for each cause | `a_certificate_that_cannot_be_parsed_does_not_blame_the_key` |

`crates/gust-ingest/tests/ingest/manual.rs` runs the manual's ffmpeg commands for RTMP, RTMPS, SRT and a pipe.

Seed lists now allow a comma after an address (`a_seed_list_survives_an_editor`), and HTTPS downloads trust the system's certificates.
