//! Submits a control record and shows its progress.

use gust_log::{ControlRecord, SAVED_DOMAIN_COUNT};
use gust_net::DriverOptions;
use gust_net::client::submit_record;
use gust_publisher::SubmitProgress;
use gust_wire::Network;

/// Returns once relays in three failure domains hold `record` durably.
pub async fn submit_with_progress(network: &Network, record: ControlRecord) -> anyhow::Result<()> {
    let mut reported_count = 0;
    let report_progress = |SubmitProgress { domain_count, .. }| {
        if (reported_count + 1..=SAVED_DOMAIN_COUNT).contains(&domain_count) {
            reported_count = domain_count;
            eprintln!("Stored in {domain_count} of {SAVED_DOMAIN_COUNT} failure domains");
            if domain_count == SAVED_DOMAIN_COUNT {
                eprintln!(
                    "Confirming with the bootstrap relays; this takes up to 25 s if one is down"
                );
            }
        }
    };
    let SubmitProgress {
        relay_count,
        domain_count,
    } = submit_record(network, record, DriverOptions::default(), report_progress).await?;
    eprintln!(
        "Done: {relay_count} relays in {domain_count} failure domains hold the record and pass it on"
    );
    Ok(())
}
