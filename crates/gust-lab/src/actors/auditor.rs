//! A cold client that fetches one saved segment.

use std::collections::BTreeSet;

use gust_check::{Fetch, Record, Time};
use gust_log::Hash;
use gust_viewer::ViewerConfig;
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher};
use gust_wire::{Node, Now};

use super::client::Role;
use super::{Environment, Recorder, convert_to_time};
use crate::workload::Party;

pub(super) struct Auditor {
    party: Party,
    fetcher: Fetcher,
    /// The record, until the fetch ends.
    fetch: Option<Fetch>,
    /// If the fetcher reports that it cannot tell two branches apart, the auditor asks for both.
    is_fetching_rival: bool,
    is_fetcher_replaced: bool,
}

impl Auditor {
    pub fn new(environment: &Environment, party: Party, mut fetch: Fetch, now: Now) -> Self {
        fetch.result = Err("the fetch had not finished at the end of the run".into());
        let fetcher = start_fetcher(environment, party, &fetch, BTreeSet::new(), now);
        Self {
            party,
            fetcher,
            fetch: Some(fetch),
            is_fetching_rival: false,
            is_fetcher_replaced: false,
        }
    }
}

impl Role for Auditor {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        Some(&mut self.fetcher)
    }

    fn advance(&mut self, now: Now, recorder: &mut Recorder) -> Option<Time> {
        let (fetch, environment) = (self.fetch.as_mut()?, recorder.environment.clone());
        let item = self.fetcher.poll_item(now)?;
        let disputed_headers = match &item {
            FetchItem::Segment(segment) if segment.is_disputed => segment
                .parts
                .iter()
                .map(|part| part.header.hash())
                .collect(),
            _ => BTreeSet::new(),
        };
        let result = match item {
            FetchItem::Segment(segment) => Ok(segment
                .parts
                .iter()
                .map(|part| environment.digest_payload(&part.payload))
                .collect()),
            FetchItem::Missing(range) => Err(range.to_string()),
        };
        recorder.trace(format_args!("{result:?}"));
        if self.is_fetching_rival {
            fetch.rival_result = result.ok();
        } else {
            fetch.result = result;
            if !disputed_headers.is_empty() {
                self.fetcher =
                    start_fetcher(&environment, self.party, fetch, disputed_headers, now);
                (self.is_fetching_rival, self.is_fetcher_replaced) = (true, true);
                return None;
            }
        }
        self.finish(now, recorder);
        None
    }

    fn poll_node_replaced(&mut self) -> bool {
        std::mem::take(&mut self.is_fetcher_replaced)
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

fn start_fetcher(
    environment: &Environment,
    party: Party,
    fetch: &Fetch,
    avoided_headers: BTreeSet<Hash>,
    now: Now,
) -> Fetcher {
    let config = FetchConfig::new(
        &ViewerConfig::new(&environment.build_network(party)),
        environment.get_channel_id(fetch.channel),
        fetch.sequence..=fetch.sequence,
    );
    Fetcher::new(
        now,
        FetchConfig {
            prefers_rival: !avoided_headers.is_empty(),
            avoided_headers,
            ..config
        },
        environment.plan.scenario.seed ^ party.to_index(),
    )
}
