//! What the holder of the identity key does, besides publishing.

use gust_log::fixtures::derive_key;
use gust_log::{
    CLOCK_TOLERANCE_SECONDS, ControlRecord, RaidNotice, Revocation, SecretKey, SessionKey, Signed,
    compute_min_serial, delegate_key,
};
use gust_net::client::{
    exchange_statements, query_status, register_records, send_raid_notice, submit_record,
};
use gust_net::{Clock, SystemClock};
use gust_publisher::{Journal, SignedSegment};
use gust_testnet::create_channel;
use gust_viewer::fetch::FetchConfig;
use gust_viewer::{ChannelState, ViewerConfig};
use gust_wire::Network;

/// The default of `gust key delegate --valid-for`.
const KEY_LIFETIME_SECONDS: u64 = 4 * 3600;
/// The channel that raids name. It never publishes.
pub const RAID_TARGET_INDEX: u64 = u64::MAX;

/// Does what `gust key delegate` does at `unix_ms`, after a revocation below `floor`.
pub fn export_key(identity: &SecretKey, unix_ms: u64, floor: u64) -> SessionKey {
    let (sequence, serial) = (unix_ms / 1000, compute_min_serial(unix_ms, floor) + 1);
    let sequences = sequence - CLOCK_TOLERANCE_SECONDS..=sequence + KEY_LIFETIME_SECONDS;
    delegate_key(
        identity,
        derive_key("exported", serial),
        sequences,
        serial,
        floor,
    )
}

/// Does what `gust key revoke` does. Returns when relays confirmed the revocation.
pub async fn revoke_keys(
    network: Network,
    identity: SecretKey,
    floor: u64,
    journal: Journal,
) -> Option<u64> {
    let channel = identity.public_key().into();
    let record = ControlRecord::Revocation(Signed::sign(Revocation { channel, floor }, &identity));
    submit_record(&network, record, Default::default(), drop)
        .await
        .ok()?;
    let confirmed_ms = SystemClock.now().unix_ms;
    let mut segments = journal.get_unvouched().to_vec();
    segments.retain(|segment| segment.has_identity && segment.key_serial < floor);
    store_vouches(&network, &SessionKey::from_identity(&identity), &segments).await;
    Some(confirmed_ms)
}

/// Does what `gust key vouch --identity` does. Returns when relays confirmed the vouches.
pub async fn vouch_for_journal(
    network: Network,
    identity: SecretKey,
    journal: Journal,
) -> Option<u64> {
    let key = SessionKey::derive_explicit_voucher(&identity);
    store_vouches(&network, &key, journal.segments()).await?;
    let records = journal.sign_records(&key, SystemClock.now().unix_ms, |_| true);
    register_records(&network, &records).await.ok()?;
    Some(SystemClock.now().unix_ms)
}

/// Does what `gust raid --force` does. Returns the sequence of the notice, if it signed one.
pub async fn send_raid(network: Network, key: SessionKey) -> Option<u64> {
    let channel = key.delegation.channel;
    let status = query_status(ViewerConfig::new(&network), channel)
        .await
        .ok()?;
    let sequence = status
        .head
        .filter(|_| status.state == ChannelState::Live)?
        .position
        .sequence;
    let notice = key.sign_record(RaidNotice {
        channel,
        delegation_hash: key.delegation.hash(),
        sequence,
        target: create_channel(RAID_TARGET_INDEX).1,
    });
    // Viewers may follow a notice whose delivery was not confirmed.
    let _ = send_raid_notice(&network, notice, Default::default()).await;
    Some(sequence)
}

async fn store_vouches(
    network: &Network,
    key: &SessionKey,
    segments: &[SignedSegment],
) -> Option<()> {
    let statements = SignedSegment::sign_statements(key, segments);
    let last = statements.last()?;
    let config = FetchConfig::new(
        &ViewerConfig::new(network),
        last.channel(),
        last.sequences(),
    );
    let driver = exchange_statements(config, statements, |_| false)
        .await
        .ok()?;
    driver.node().is_saved().then_some(())
}
