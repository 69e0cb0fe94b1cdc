# What a panic does

## Problem

About 50 places start a task or thread, and most drop its handle. A panic there left the process running without that part. In the repackager it closed a channel, which looked like the end of the input: exit 0.

## Options

| Option | Outcome |
|---|---|
| Keep and watch each handle | Not built: 50 places, and each new task can forget it |
| `panic = "abort"` | The record store relies on catching redb's panics for a corrupt file. Any panic in a protocol library would also let a stranger stop a relay or a show |
| Tokio's `unhandled_panic` | Unstable, and does not cover threads |
| **A hook that exits 1, unless the thread is inside `catch_panic`** | Chosen. The safe behaviour is the default, and the exceptions are few |

The exceptions handle one client's data: a datagram of SRT or WHIP, an SRT session, an unauthenticated TCP connection of an encoder, an encoder's pipeline, an HTTP connection, the QUIC threads and redb's open. A pipeline's panic is that connection's error, so an encoder can reconnect, and a pipe exits 1 after saving what it has.

Tests: `a_panic_in_a_task_ends_the_process_unless_it_is_caught`, `a_panic_is_an_error_and_not_the_end_of_the_stream`.

## Left

`wtransport-proto` 0.7.2, the newest release, still overflows a shift on an overlong QPACK integer. A release build wraps it, which garbles only that client's header. With overflow checks it ends only that session. It is not patched, since that needs a copy of the crate in the repository.
