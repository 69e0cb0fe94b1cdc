//! Each test edits a correct history so that it breaks one rule, and expects that verdict.

mod control;
mod copies;
mod fixture;
mod liveness;
mod playback;
mod report;
mod resilience;
mod storage;
