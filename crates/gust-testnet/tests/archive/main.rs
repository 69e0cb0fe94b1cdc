//! Relays and fetchers together in virtual time: saving, repair, expiry and fetching.

mod absent_holders;
mod departures;
mod fetching;
mod fixture;
mod full_relays;
mod handover;
mod indexes;
mod late_end;
mod limited_relays;
mod proxy_queue;
mod recording;
mod redundancy;
mod repair;
mod repair_speed;
mod replays;
mod saving;
mod scrubbing;
mod shards;
mod streams;
