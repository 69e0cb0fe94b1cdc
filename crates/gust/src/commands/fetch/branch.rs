//! Decides which branch of a fork goes into a recording.

use std::collections::BTreeSet;

use anyhow::bail;
use gust_net::client::Fetch;
use gust_viewer::fetch::{BranchTracer, FetchConfig, FetchItem, FetchedSegment};
use gust_wire::SegmentId;

use crate::exit::VerificationError;

/// Sequences that are searched for the next key. An automatic session key lasts 600.
const MAX_TRACE_LENGTH: u64 = 660;

pub struct BranchSelector {
    config: FetchConfig,
    vouched: BTreeSet<SegmentId>,
    last_traced_sequence: Option<u64>,
}

impl BranchSelector {
    pub fn new(config: FetchConfig) -> Self {
        Self {
            config,
            vouched: BTreeSet::new(),
            last_traced_sequence: None,
        }
    }

    /// Returns the branch that a later key vouches for, or else `segment` if it is undisputed.
    pub async fn select_branch(
        &mut self,
        mut segment: FetchedSegment,
    ) -> anyhow::Result<FetchedSegment> {
        let sequence = segment.id.sequence;
        if !segment.is_disputed {
            return Ok(segment);
        }
        if Some(sequence) > self.last_traced_sequence {
            self.vouched = self.trace_branches(sequence).await?;
        }
        if let Some(index) = segment
            .rivals
            .iter()
            .position(|rival| self.vouched.contains(&rival.id))
        {
            let mut vouched = segment.rivals.remove(index);
            vouched.rivals = std::mem::take(&mut segment.rivals);
            vouched.rivals.insert(0, segment);
            return Ok(vouched);
        }
        if !self.vouched.contains(&segment.id) {
            bail!(VerificationError(format!(
                "the channel forked at sequence {sequence}, and nothing shows which branch is the streamer's; \
                 --all-branches saves every branch as evidence, and --majority and --rival one each"
            )));
        }
        Ok(segment)
    }

    async fn trace_branches(&mut self, sequence: u64) -> anyhow::Result<BTreeSet<SegmentId>> {
        let config = FetchConfig {
            sequences: sequence..=sequence + MAX_TRACE_LENGTH,
            ..self.config.clone()
        };
        let mut fetch = Fetch::start(config, Default::default())?;
        let mut tracer = BranchTracer::default();
        while let Some(FetchItem::Segment(segment)) = fetch.next_item().await {
            self.last_traced_sequence = Some(segment.id.sequence);
            if let Some(vouched) = tracer.push_segment(&segment, fetch.control()) {
                return Ok(vouched);
            }
        }
        Ok(BTreeSet::new())
    }
}
