//! Tests of the publisher and the submitter against scripted relays, in virtual time.

mod delivery;
mod encoder;
mod full_spool;
mod keys;
mod long_parts;
mod lookup;
mod network;
mod outage;
mod paths;
mod recovery;
mod relay;
mod restart;
mod saving;
mod segments;
mod standby;
mod standby_input;
mod submit;
mod vouches;
