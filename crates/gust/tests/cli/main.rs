//! Tests that drive the `gust` binary and real relay processes.

mod audit;
mod catch_up;
mod delivery;
mod diagnostics;
mod export;
mod first_contact;
mod forked_fetch;
mod harness;
mod history;
mod input_age;
mod key_files;
mod library;
mod membership;
mod network;
mod output_files;
mod publish;
mod publish_signals;
mod recordings;
mod relay;
mod renditions;
mod storage;
mod trust;
mod upgrade;
mod video;
mod watch;
mod wide_storage;
