//! A cold client that fetches one saved segment.

use gust_check::{Fetch, FetchWarning, Record, Time};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, FetchItem, FetchedSegment, Fetcher, MissingReason};
use gust_wire::{Node, Now};

use super::client::Role;
use super::{Environment, Recorder, convert_to_time};
use crate::workload::Party;

pub(super) struct Auditor {
    fetcher: Fetcher,
    /// The record, until the fetch ends.
    fetch: Option<Fetch>,
}

impl Auditor {
    pub fn new(environment: &Environment, party: Party, mut fetch: Fetch, now: Now) -> Self {
        fetch.result = Err("the fetch had not finished at the end of the run".into());
        let mut config = FetchConfig::new(
            &ViewerConfig::new(&environment.build_network(party)),
            environment.get_channel_id(fetch.channel),
            fetch.sequence..=fetch.sequence,
        );
        // As in `gust fetch`.
        config.known_peers = environment.build_known_peers(party);
        config.requires_confirmation = true;
        let seed = environment.plan.scenario.seed ^ party.to_index();
        Self {
            fetcher: Fetcher::new(now, config, seed),
            fetch: Some(fetch),
        }
    }
}

impl Role for Auditor {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.fetcher)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        let fetch = self.fetch.as_mut()?;
        let digest_payloads = |segment: &FetchedSegment| {
            let parts = segment.parts.iter();
            parts.map(|part| recorder.digest_media(part)).collect()
        };
        match self.fetcher.poll_item(now)? {
            FetchItem::Segment(segment)
                if segment.defect == Some(MissingReason::UnconfirmedKey) =>
            {
                fetch.result = Err("too few relays answered to rule out a revocation".into());
            }
            FetchItem::Segment(segment) => {
                fetch.result = Ok(digest_payloads(&segment));
                fetch.rival_results = segment.rivals.iter().map(digest_payloads).collect();
                let control = self.fetcher.range().control();
                fetch.warning = if segment.voucher_serial.is_some() {
                    FetchWarning::None
                } else if segment.defect == Some(MissingReason::Forked) {
                    FetchWarning::Disputed
                } else if control.is_compromised() || control.is_revoked(segment.id.serial) {
                    FetchWarning::UntrustedKey
                } else {
                    FetchWarning::None
                };
            }
            FetchItem::Missing(range) => fetch.result = Err(range.to_string()),
        }
        recorder.trace(format_args!("{:?} {:?}", fetch.result, fetch.rival_results));
        self.finish(now, recorder);
        None
    }

    fn is_finished(&self) -> bool {
        self.fetch.is_none()
    }

    fn finish(&mut self, now: Now, recorder: &mut Recorder) {
        if let Some(fetch) = self.fetch.take() {
            recorder.record(convert_to_time(now.instant), Record::Fetch(Box::new(fetch)));
        }
    }
}
