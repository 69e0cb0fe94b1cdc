//! A cold client that fetches one saved segment.

use gust_check::{Fetch, Record, Time};
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher};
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
    pub fn new(environment: &Environment, party: Party, fetch: Fetch, now: Now) -> Self {
        let config = FetchConfig::new(
            &ViewerConfig::new(&environment.build_network(party)),
            environment.get_channel_id(fetch.channel),
            fetch.sequence..=fetch.sequence,
        );
        let seed = environment.plan.scenario.seed ^ party.to_index();
        Self {
            fetcher: Fetcher::new(now, config, seed),
            fetch: Some(fetch),
        }
    }

    fn record_result(
        &mut self,
        now: Now,
        result: Result<Vec<gust_check::Digest>, String>,
        recorder: &mut Recorder,
    ) {
        recorder.trace(format_args!("{result:?}"));
        if let Some(fetch) = self.fetch.take() {
            recorder.record(
                convert_to_time(now.instant),
                Record::Fetch(Box::new(Fetch { result, ..fetch })),
            );
        }
    }
}

impl Role for Auditor {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.fetcher)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        let result = match self.fetcher.poll_item(now)? {
            FetchItem::Segment(segment) => Ok(segment
                .parts
                .iter()
                .map(|part| recorder.environment.digest_payload(&part.payload))
                .collect()),
            FetchItem::Missing(range) => Err(range.to_string()),
        };
        self.record_result(now, result, recorder);
        None
    }

    fn is_finished(&self) -> bool {
        self.fetch.is_none()
    }

    fn finish(&mut self, now: Now, recorder: &mut Recorder) {
        self.record_result(
            now,
            Err("the fetch had not finished at the end of the run".into()),
            recorder,
        );
    }
}
