//! Integration tests of the relay.

mod live;
