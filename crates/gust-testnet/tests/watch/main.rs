//! What `gust watch` plays, names and waits for, with real publishers and relays.

mod audience;
mod fixture;
mod outages;
mod rewinds;
mod unseen_video;
