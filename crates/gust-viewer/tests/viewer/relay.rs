//! A scripted relay that serves a stream which was signed in advance.

use std::cell::Cell;

use gust_log::{
    Advertisement, ChannelId, ConflictProof, ControlRecord, FreshnessStatement, Hash, Part,
    Position, RenditionSet, SaveState, SessionKey, SignedBroadcastRecord,
};
use gust_wire::{
    ArchiveMessage, BroadcastMessage, ControlMessage, Head, Listing, LiveMessage, Message,
    ReferralReason, RegistrarAnswer, SegmentId, SessionMessage, Start, Subscription,
    SubscriptionMode,
};

use crate::broadcasts::sign_records;

/// A part is signed this long after its capture began.
pub const PART_MS: u64 = 200;

/// Replaces each outgoing message by any number of messages, each with an extra delay in ms.
pub type Filter = Box<dyn FnMut(Message) -> Vec<(u64, Message)>>;

pub struct Relay {
    pub advertisement: Advertisement,
    /// Parts of any channel, ordered by capture time.
    pub parts: Vec<Part>,
    /// The parts of the stored segments, or `None` if archive requests are ignored.
    pub archive: Option<Vec<Part>>,
    /// Seals and vouches, each listed while the archive holds its sequence.
    pub statements: Vec<gust_log::Statement>,
    /// The keys that answer challenges.
    pub keys: Vec<SessionKey>,
    /// Signs the freshness statements instead of `keys`.
    pub freshness_key: Option<SessionKey>,
    pub records: Vec<ControlRecord>,
    /// The broadcast records, unless they count `parts` and `archive`.
    pub broadcasts: Option<Vec<SignedBroadcastRecord>>,
    /// What those records state of a segment that is not in `archive`.
    pub unstored_state: SaveState,
    /// Notices that precede each acceptance, and each segment of a feed.
    pub notices: Vec<LiveMessage>,
    /// How long a part stays in memory.
    pub memory_ms: u64,
    /// One-way delay to the viewer.
    pub latency_ms: u64,
    /// Delay between the signing of a part and its arrival at this relay.
    pub feed_delay_ms: u64,
    /// If set, a subscriber that does not insist is referred to these relays.
    pub referrals: Option<Vec<Advertisement>>,
    pub sample: Vec<Advertisement>,
    /// Accepts no connection and sends nothing.
    pub is_frozen: bool,
    /// Sends nothing, and keeps its input until it resumes.
    pub is_paused: bool,
    /// Refuses each dial for lack of CPU time.
    pub is_busy: bool,
    pub has_lost_state: bool,
    /// Sends every header regardless of `ThinHeaders`.
    pub ignores_thinning: bool,
    /// The renditions that the viewer has selected.
    pub selection: Cell<RenditionSet>,
    pub filter: Option<Filter>,
}

/// One connection's subscription.
pub struct Subscriber {
    pub subscription: Subscription,
    /// Parts captured before this time have been sent or skipped.
    sent_until_ms: u64,
    is_thinned: bool,
}

impl Relay {
    pub fn handle_message(
        &self,
        time_ms: u64,
        subscriber: &mut Option<Subscriber>,
        message: Message,
    ) -> Vec<Message> {
        match message {
            Message::Live(LiveMessage::Subscribe(subscription)) => {
                self.handle_subscribe(time_ms, subscriber, subscription)
            }
            Message::Live(LiveMessage::SelectRenditions { renditions, .. }) => {
                self.selection.set(renditions);
                Vec::new()
            }
            Message::Live(LiveMessage::ThinHeaders(_)) => {
                subscriber
                    .iter_mut()
                    .for_each(|subscriber| subscriber.is_thinned = true);
                Vec::new()
            }
            Message::Live(LiveMessage::ResumeHeaders { channel, head }) => {
                subscriber
                    .iter_mut()
                    .for_each(|subscriber| subscriber.is_thinned = false);
                let newest = self.iter_held(time_ms, channel).last();
                let missed = newest.filter(|part| part.header.position > head);
                Vec::from_iter(missed.map(|part| LiveMessage::Header(part.header.clone()).into()))
            }
            Message::Live(LiveMessage::Unsubscribe(_)) => {
                *subscriber = None;
                Vec::new()
            }
            Message::Live(LiveMessage::Challenge { channel, nonce }) => {
                Vec::from_iter(self.answer_challenge(time_ms, channel, nonce))
            }
            Message::Live(LiveMessage::Show(second)) => self
                .iter_held(time_ms, second.channel)
                .filter(|part| part.header.position == second.position && part.header != second)
                .map(|part| {
                    let (first, second) = (part.header.clone(), second.clone());
                    let proof = ControlRecord::Conflict(ConflictProof { first, second });
                    ControlMessage::Records(vec![proof]).into()
                })
                .collect(),
            Message::Live(LiveMessage::GetParts {
                channel,
                first,
                last,
            }) => self
                .iter_held(time_ms, channel)
                .filter(|part| (first..=last).contains(&part.header.position))
                .map(|part| LiveMessage::Part(part.clone()).into())
                .collect(),
            Message::Session(SessionMessage::Ping) => {
                vec![SessionMessage::Pong { unix_ms: time_ms }.into()]
            }
            Message::Session(SessionMessage::GetRelays { query, .. }) => {
                vec![
                    SessionMessage::Relays {
                        query,
                        relays: self.sample.clone(),
                        is_synchronized: true,
                    }
                    .into(),
                ]
            }
            Message::Broadcast(BroadcastMessage::GetRecords(request)) => {
                let registrars = self.sample.iter().map(|relay| relay.id()).collect();
                vec![
                    BroadcastMessage::Records {
                        request_id: request.request_id,
                        answer: RegistrarAnswer {
                            registrars,
                            refusal: None,
                        },
                        records: self.list_broadcasts(time_ms, request.channel),
                        control_records: self.records.clone(),
                    }
                    .into(),
                ]
            }
            Message::Archive(message) => self.answer_archive_request(message),
            _ => Vec::new(),
        }
    }

    fn list_broadcasts(&self, time_ms: u64, channel: ChannelId) -> Vec<SignedBroadcastRecord> {
        self.broadcasts.clone().unwrap_or_else(|| {
            let mut parts = Vec::from_iter(self.parts.iter().chain(self.archive.iter().flatten()));
            parts.retain(|part| {
                part.header.channel == channel
                    && part.header.capture_time_ms < self.get_horizon_ms(time_ms)
            });
            parts.sort_by_key(|part| (part.header.broadcast, part.header.position));
            // Relays refuse the records of a revoked key, and so have only its first.
            let floors = self
                .records
                .iter()
                .filter(|record| matches!(record, ControlRecord::Revocation(_)));
            let floor = floors.map(ControlRecord::version).max().unwrap_or(0);
            parts.retain(|part| part.header.serial() >= floor || part.header.is_broadcast_start());
            sign_records(&parts, None, |sequence| {
                let mut headers = self.archive.iter().flatten().map(|part| &part.header);
                match headers
                    .any(|header| header.position.sequence == sequence && header.flags.is_last)
                {
                    true => SaveState::Saved,
                    false => self.unstored_state,
                }
            })
        })
    }

    /// Announces the stored segments if their number of parts differs from `listed_count`.
    pub fn announce_segments(&self, listed_count: &mut usize) -> Vec<Message> {
        let archive = self.archive.as_deref().unwrap_or_default();
        if std::mem::replace(listed_count, archive.len()) == archive.len() {
            return Vec::new();
        }
        let segments = archive.chunk_by(|_, next| next.header.position.part > 0);
        let announce_segment = |parts: &[Part]| {
            let last = &parts[parts.len() - 1].header;
            let (channel, id) = (last.channel, SegmentId::from_last_header(last));
            ArchiveMessage::Stored { channel, id }.into()
        };
        segments.map(announce_segment).collect()
    }

    fn answer_archive_request(&self, message: ArchiveMessage) -> Vec<Message> {
        let Some(archive) = &self.archive else {
            return Vec::new();
        };
        let segments =
            archive.chunk_by(|a, b| a.header.position.sequence == b.header.position.sequence);
        match message {
            ArchiveMessage::List {
                channel,
                first_sequence,
                last_sequence,
            } => {
                let is_listed = |statement: &&gust_log::Statement| {
                    let sequence = *statement.sequences().start();
                    (first_sequence..=last_sequence).contains(&sequence)
                        && archive
                            .iter()
                            .any(|part| part.header.position.sequence == sequence)
                };
                let mut sequences = archive.iter().map(|part| part.header.position.sequence);
                let end_sequence = sequences.find(|&sequence| sequence > last_sequence);
                let listing = Listing {
                    channel,
                    segments: segments
                        .map(|parts| SegmentId::from_last_header(&parts[parts.len() - 1].header))
                        .filter(|id| {
                            (first_sequence..=end_sequence.unwrap_or(last_sequence))
                                .contains(&id.sequence)
                        })
                        .collect(),
                    statements: self.statements.iter().filter(is_listed).cloned().collect(),
                    previous_sequence: None,
                    coded_sequences: Vec::new(),
                    is_truncated: false,
                    retained_from_sequence: 0,
                    rebuilding_through_sequence: None,
                    save_ages_seconds: Vec::new(),
                    started_at_sequence: 0,
                    is_blocked: false,
                    is_synchronized: true,
                };
                vec![ArchiveMessage::Listing(Box::new(listing)).into()]
            }
            ArchiveMessage::Get {
                request,
                sequence,
                renditions,
                ..
            } => archive
                .iter()
                .filter(|part| part.header.position.sequence == sequence)
                .filter_map(|part| part.select_renditions(renditions))
                .map(|part| ArchiveMessage::Data { request, part }.into())
                .collect(),
            _ => Vec::new(),
        }
    }

    fn handle_subscribe(
        &self,
        time_ms: u64,
        subscriber: &mut Option<Subscriber>,
        mut subscription: Subscription,
    ) -> Vec<Message> {
        let Subscription { channel, mode, .. } = subscription;
        let mut replies: Vec<Message> = vec![ControlMessage::Records(self.records.clone()).into()];
        replies.extend(self.notices.iter().cloned().map(Message::from));
        let is_stored = |part: &&Part| {
            part.header.channel == channel
                && part.header.capture_time_ms < self.get_horizon_ms(time_ms)
        };
        let head = self
            .parts
            .iter()
            .rfind(is_stored)
            .map(|part| part.header.clone());
        let can_refer = !subscription.is_insisting && mode > SubscriptionMode::Control;
        if let Some(relays) = self.referrals.clone().filter(|_| can_refer) {
            subscription.mode = SubscriptionMode::Control;
            let reason = ReferralReason::NotCarried;
            replies.push(
                LiveMessage::Referral {
                    channel,
                    reason,
                    relays,
                    retry_after_ms: 0,
                }
                .into(),
            );
        } else {
            let first = match subscription.start {
                Start::Position(position) | Start::KeyframeFrom(position) => position,
                Start::Keyframe => head
                    .as_ref()
                    .and_then(|head| head.keyframe)
                    .unwrap_or(Position::new(0, 0)),
            };
            replies.push(
                LiveMessage::Subscribed {
                    channel,
                    mode,
                    head: head.map_or(Head::NoBroadcast, Head::Known),
                    oldest_sequence: self.parts.first().map(|part| part.header.position.sequence),
                }
                .into(),
            );
            let backlog = self
                .iter_held(time_ms, channel)
                .filter(|part| mode == SubscriptionMode::Push && part.header.position >= first);
            replies.extend(backlog.map(|part| Message::from(LiveMessage::Part(part.clone()))));
        }
        let has_other_channel = subscriber
            .as_ref()
            .is_some_and(|current| current.subscription.channel != channel);
        if has_other_channel && mode == SubscriptionMode::Control {
            return replies;
        }
        *subscriber = Some(Subscriber {
            subscription,
            sent_until_ms: self.get_horizon_ms(time_ms),
            is_thinned: false,
        });
        replies
    }

    /// Answers as the publisher would, without the relay's feed delay.
    fn answer_challenge(&self, time_ms: u64, channel: ChannelId, nonce: Hash) -> Option<Message> {
        let is_signed = |part: &&Part| {
            part.header.channel == channel && part.header.capture_time_ms + PART_MS <= time_ms
        };
        let head = &self.parts.iter().rfind(is_signed)?.header;
        let key = self
            .keys
            .iter()
            .find(|key| key.delegation == head.delegation)?;
        let key = self.freshness_key.as_ref().unwrap_or(key);
        let statement = key.sign_record(FreshnessStatement {
            channel,
            delegation_hash: key.delegation.hash(),
            broadcast: head.broadcast,
            root: nonce,
            time_ms,
            head: head.link(),
        });
        let is_running = time_ms < head.capture_time_ms + 1000;
        is_running.then(|| {
            LiveMessage::Freshness {
                nonce,
                path: Vec::new(),
                statement,
            }
            .into()
        })
    }

    /// Returns the messages for the parts that arrived since the last call.
    pub fn poll_feed(&self, time_ms: u64, subscriber: &mut Subscriber) -> Vec<Message> {
        let Subscription { channel, mode, .. } = subscriber.subscription;
        let sent_until_ms =
            std::mem::replace(&mut subscriber.sent_until_ms, self.get_horizon_ms(time_ms));
        let is_new_second = sent_until_ms / 1000 < subscriber.sent_until_ms / 1000;
        let notices = self
            .notices
            .iter()
            .filter(|_| is_new_second)
            .cloned()
            .map(Message::from);
        let parts = self
            .iter_held(time_ms, channel)
            .filter(|part| part.header.capture_time_ms >= sent_until_ms)
            .filter_map(|part| match mode {
                SubscriptionMode::Control => None,
                SubscriptionMode::Headers
                    if subscriber.is_thinned
                        && !self.ignores_thinning
                        && part.header.position.part > 0
                        && !part.header.flags.is_end =>
                {
                    None
                }
                SubscriptionMode::Headers => Some(LiveMessage::Header(part.header.clone()).into()),
                SubscriptionMode::Push => Some(LiveMessage::Part(part.clone()).into()),
            });
        notices.chain(parts).collect()
    }

    fn iter_held(&self, time_ms: u64, channel: ChannelId) -> impl Iterator<Item = &Part> {
        let horizon_ms = self.get_horizon_ms(time_ms);
        self.parts.iter().filter(move |part| {
            (horizon_ms - self.memory_ms..horizon_ms).contains(&part.header.capture_time_ms)
                && part.header.channel == channel
        })
    }

    /// Returns the capture time below which parts have arrived.
    fn get_horizon_ms(&self, time_ms: u64) -> u64 {
        time_ms + 1 - PART_MS - self.feed_delay_ms
    }
}
