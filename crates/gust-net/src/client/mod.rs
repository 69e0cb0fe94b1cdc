//! The asynchronous client library. `docs/client-library.md` introduces it.

mod directory;
mod disk_thread;
mod download;
mod fetch;
mod health_survey;
mod journal_files;
mod leased_roster;
mod network_status;
mod peers;
mod publish;
mod recording;
mod records;
mod registration;
mod relay_probe;
mod revocations;
mod roster_sample;
mod shows;
mod silent_relays;
mod spread_directory;
mod state_directory;
mod status;
mod submit;
mod sync_thread;
mod watch;

pub use directory::{
    AudienceQuery, ChannelChange, ChannelList, LiveChannel, RelayCounts, bound_audience,
    estimate_audience, follow_channels, list_channels,
};
pub use download::download_text;
pub use fetch::{Fetch, exchange_statements};
pub use journal_files::read_journal;
pub use leased_roster::query_leased_relays;
pub use network_status::{RelayState, RelayStatus, query_network_status};
pub use peers::{PeerCache, discover_all_peers, discover_peers};
pub use publish::Publication;
pub use recording::{
    FetchError, FetchSummary, RecordingEvent, RecordingFetch, configure_recording,
};
pub use records::{query_membership, query_records, wait_for_running_relay};
pub use registration::register_records;
pub use relay_probe::{ProbeError, ProbeFinding, ProbeVerdict, probe_relays};
pub use revocations::{RevocationCache, read_revocations};
pub use roster_sample::sample_roster;
pub use shows::{ShowListing, ShowsError, query_shows};
pub use silent_relays::append_silent_relays;
pub use state_directory::{OpenError, get_channel_directory};
pub use status::{StatusError, query_status, query_status_once};
pub use submit::{
    DeliveryError, query_network_time, query_network_time_within, send_raid_notice, submit_batch,
    submit_record,
};
pub use watch::Watcher;
