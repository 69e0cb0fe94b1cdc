//! What `gust watch` plays, names and waits for, with real publishers and relays.

mod audience;
mod coalescing;
mod exit_codes;
mod fixture;
mod interrupted_shows;
mod known_issues;
mod outages;
mod rewinds;
mod unseen_video;
