//! Sans-IO state machine of a Gust relay.

pub mod control;
