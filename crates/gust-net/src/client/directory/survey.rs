//! Asks the first ranks of each of many channels what they see of it.

use std::collections::{BTreeMap, HashMap};

use gust_log::{Advertisement, ChannelId, HOME_COUNT, RankKey, RelayId, compute_rank_order};
use gust_wire::{ChannelReport, Contact, DirectoryMessage, MAX_QUERIED_CHANNEL_COUNT, Message};

use super::estimate::{RelayCounts, bound_audience, estimate_audience, is_wide_audience};
use super::exchange::exchange_messages;

/// Ranks that are asked about a channel, and about one with a wide audience.
const RANK_COUNT: usize = 20;
const WIDE_RANK_COUNT: usize = 64;

/// The verified relays among which channels are ranked.
#[derive(Debug, Default)]
pub(super) struct Roster {
    relays: Vec<Advertisement>,
    rank_keys: Vec<RankKey>,
    indices: HashMap<RelayId, usize>,
}

/// A channel to ask about.
pub(super) struct SurveyTarget {
    pub channel: ChannelId,
    /// With `Some`, these relays and the homes also report the head and the control records.
    pub holders: Option<Vec<RelayId>>,
    /// That of the previous result.
    pub is_wide: bool,
}

/// What the first ranks of a channel say.
#[derive(Clone, Copy, Debug)]
pub(super) struct SurveyResult {
    /// `None` if too few have answered.
    pub viewer_count: Option<u64>,
    pub viewer_bound: Option<u64>,
    /// The next survey should ask more ranks.
    pub is_wide: bool,
    /// What most of those that answered say, if any did.
    pub is_admitted: Option<bool>,
    /// Most relays that were asked for the head have answered. A few may be cut off from the publisher, or lie.
    pub has_head_answer: bool,
}

#[derive(Default)]
struct Tally {
    /// By rank.
    counts: Vec<Option<RelayCounts>>,
    /// The relays that admit the channel, less those that do not.
    admission_margin: i32,
    head_request_count: usize,
    head_answer_count: usize,
}

/// One channel in the requests to a relay.
#[derive(Clone, Copy)]
struct Question {
    target_index: u32,
    /// `None` for a holder beyond the first ranks.
    rank: Option<u8>,
    needs_head: bool,
}

impl Roster {
    pub fn new(relays: Vec<Advertisement>) -> Self {
        let certificates = relays.iter().map(|relay| relay.certificate.content());
        Self {
            rank_keys: certificates.map(RankKey::from).collect(),
            indices: (relays.iter().map(|relay| relay.id()).zip(0..)).collect(),
            relays,
        }
    }

    pub fn relays(&self) -> &[Advertisement] {
        &self.relays
    }

    pub fn find_relay(&self, id: RelayId) -> Option<&Advertisement> {
        Some(&self.relays[*self.indices.get(&id)?])
    }

    /// Returns a result for each of `targets`. `handle_report` gets each report that may have a head.
    pub async fn survey_channels(
        &self,
        targets: &[SurveyTarget],
        mut handle_report: impl FnMut(ChannelId, ChannelReport),
    ) -> Vec<SurveyResult> {
        let (mut tallies, questions) = self.assign_questions(targets);
        let create_requests = |(relay_index, questions): &(usize, Vec<Question>)| {
            let chunks = questions.chunks(MAX_QUERIED_CHANNEL_COUNT).zip(0..);
            let requests = chunks.map(|(chunk, request_id)| {
                let channels = (chunk.iter())
                    .map(|it| (targets[it.target_index as usize].channel, it.needs_head));
                Message::from(DirectoryMessage::Survey {
                    request_id,
                    channels: channels.collect(),
                })
            });
            let contact = Contact::from_relay(&self.relays[*relay_index]);
            (contact, requests.collect())
        };
        // Answers come in order, so that no relay is counted twice.
        let mut next_request_ids = vec![0; questions.len()];
        let handle_message = |index: usize, message| {
            let Message::Directory(DirectoryMessage::Reports {
                request_id,
                roster_weight,
                reports,
            }) = message
            else {
                return false;
            };
            let (relay_index, questions) = &questions[index];
            let chunk = (questions.chunks(MAX_QUERIED_CHANNEL_COUNT)).nth(request_id as usize);
            let Some(chunk) = chunk.filter(|_| request_id >= next_request_ids[index]) else {
                return false;
            };
            next_request_ids[index] = request_id + 1;
            for (question, report) in chunk.iter().zip(reports) {
                let target_index = question.target_index as usize;
                if let Some(rank) = question.rank {
                    tracing::trace!(
                        "rank {rank}, of roster weight {roster_weight}, reports {} pushes and {} subscribers",
                        report.pushed_count,
                        report.subscriber_count
                    );
                    let tally = &mut tallies[target_index];
                    tally.admission_margin += if report.is_admitted { 1 } else { -1 };
                    tally.counts[usize::from(rank)] = Some(RelayCounts {
                        pushed_count: report.pushed_count,
                        subscriber_count: report.subscriber_count,
                        weight_mbit: self.relays[*relay_index].certificate.weight_mbit,
                        roster_weight: u32::try_from(roster_weight).unwrap_or(u32::MAX),
                    });
                }
                if question.needs_head {
                    tallies[target_index].head_answer_count += 1;
                    handle_report(targets[target_index].channel, report);
                }
            }
            true
        };
        let requests = questions.iter().map(create_requests).collect();
        exchange_messages(requests, handle_message).await;
        let conclude = |tally: Tally| SurveyResult {
            viewer_count: estimate_audience(&tally.counts),
            viewer_bound: bound_audience(&tally.counts),
            is_wide: is_wide_audience(&tally.counts),
            is_admitted: (tally.counts.iter().any(Option::is_some))
                .then_some(tally.admission_margin >= 0),
            has_head_answer: tally.head_answer_count * 2 > tally.head_request_count,
        };
        tallies.into_iter().map(conclude).collect()
    }

    /// Returns an empty tally for each of `targets`, and the questions for each index of a relay.
    fn assign_questions(
        &self,
        targets: &[SurveyTarget],
    ) -> (Vec<Tally>, Vec<(usize, Vec<Question>)>) {
        let mut questions = BTreeMap::<usize, Vec<Question>>::new();
        let mut tallies = Vec::with_capacity(targets.len());
        for (target, target_index) in targets.iter().zip(0..) {
            let rank_count = match target.is_wide {
                true => WIDE_RANK_COUNT,
                false => RANK_COUNT,
            };
            let order = compute_rank_order(target.channel, &self.rank_keys, rank_count);
            let holders = target.holders.iter().flatten();
            let holders = Vec::from_iter(holders.filter_map(|id| self.indices.get(id).copied()));
            let ranked = order.iter().zip((0..).map(Some));
            let unranked = holders.iter().filter(|index| !order.contains(index));
            let mut head_request_count = 0;
            for (relay_index, rank) in ranked.chain(unranked.map(|index| (index, None))) {
                let is_home = rank.is_some_and(|rank| usize::from(rank) < HOME_COUNT);
                let needs_head =
                    target.holders.is_some() && (is_home || holders.contains(relay_index));
                head_request_count += usize::from(needs_head);
                questions.entry(*relay_index).or_default().push(Question {
                    target_index,
                    rank,
                    needs_head,
                });
            }
            tallies.push(Tally {
                counts: vec![None; order.len()],
                head_request_count,
                ..Tally::default()
            });
        }
        (tallies, questions.into_iter().collect())
    }
}
