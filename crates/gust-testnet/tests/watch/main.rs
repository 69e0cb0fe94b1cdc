//! What `gust watch` plays, names and waits for, with real publishers and relays.

mod audience;
mod coalescing;
mod exit_codes;
mod fixture;
mod interrupted_shows;
mod outages;
mod profiles;
mod returned_primary;
mod rewinds;
mod unseen_video;
