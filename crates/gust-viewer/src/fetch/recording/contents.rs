//! What a verified recording holds, and whether the keys that signed it can be trusted.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use gust_log::{
    BroadcastId, ChannelControl, ChannelId, Manifest, NetworkId, Rejection, Statement,
    StatementSet, VerifiedPart,
};
use gust_wire::SegmentId;

use crate::OmissionTracker;

/// The segments and signed records of a recording whose signatures and links have verified.
#[derive(Clone, Debug)]
pub struct RecordingContents {
    /// In ascending order.
    pub segments: Vec<SegmentId>,
    /// The total length of the payloads.
    pub payload_bytes: u64,
    /// Sequences that were signed, and that the recording declares it omits.
    pub omissions: Vec<RangeInclusive<u64>>,
    /// It omits segments inside a broadcast that the streamer states only as pending, so they may exist.
    pub has_pending_omission: bool,
    /// The show whose closed records it matches, and the lowest serial of their keys.
    pub(super) closed_show: Option<(BroadcastId, u64)>,
    /// The sequences in which the publisher left out the highest rendition, which is the one in a clip.
    pub highest_rendition_gaps: BTreeSet<u64>,
    /// That of the latest part.
    manifest: Option<Manifest>,
    omission_tracker: OmissionTracker,
    /// The revocation floor and conflict proof. Callers may add newer records.
    pub control: ChannelControl,
    /// A verified floor that applies if it is higher than that of `control`.
    pub floor: u64,
    /// The seals and vouches.
    pub statements: StatementSet,
    /// The publisher did not finish the file, which therefore ends at its last whole entry.
    pub is_unfinished: bool,
    /// Where the first part of the last segment starts in the file.
    pub(super) last_segment_offset: u64,
    /// The networks to which the keys of the parts are restricted, without consecutive repeats.
    networks: Vec<NetworkId>,
}

/// Why a recording with valid signatures is not trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum TrustError {
    #[error("the recording holds no segments")]
    Empty,
    #[error(
        "the signatures are valid, but a key was delegated for another network; pass that network's file"
    )]
    WrongNetwork,
    #[error(
        "the signatures are valid, but the key of sequences {} to {} (serial {serial}) is revoked, and the streamer has not vouched for them",
        .sequences.start(), .sequences.end()
    )]
    Revoked {
        sequences: RangeInclusive<u64>,
        serial: u64,
    },
    #[error(
        "the signatures are valid, but the key of sequences {} to {} (serial {serial}) is compromised: the channel has a conflict proof",
        .sequences.start(), .sequences.end()
    )]
    Compromised {
        sequences: RangeInclusive<u64>,
        serial: u64,
    },
}

impl RecordingContents {
    /// Returns the contents of a recording of `channel` before its first entry.
    pub fn new(channel: ChannelId) -> Self {
        Self {
            segments: Vec::new(),
            payload_bytes: 0,
            omissions: Vec::new(),
            has_pending_omission: false,
            closed_show: None,
            highest_rendition_gaps: BTreeSet::new(),
            omission_tracker: OmissionTracker::default(),
            manifest: None,
            control: ChannelControl::new(channel),
            floor: 0,
            statements: StatementSet::default(),
            is_unfinished: false,
            last_segment_offset: 0,
            networks: Vec::new(),
        }
    }

    /// Verifies and adds a seal or vouch.
    pub fn add_statement(&mut self, statement: &Statement) -> Result<bool, Rejection> {
        self.statements.insert(self.control.channel(), statement)
    }

    /// Fails if a part's key is not valid on `network`, and drops the statements of such keys.
    pub fn restrict_to_network(&mut self, network: NetworkId) -> Result<(), TrustError> {
        self.statements.retain_network(network);
        let is_valid = self.networks.iter().all(|&other| other == network);
        is_valid.then_some(()).ok_or(TrustError::WrongNetwork)
    }

    /// Returns the first and last sequence, unless the recording is empty.
    pub fn sequences(&self) -> Option<RangeInclusive<u64>> {
        Some(self.segments.first()?.sequence..=self.segments.last()?.sequence)
    }

    /// Returns the show of which an unrevoked key states that the recording has every segment that was not abandoned.
    pub fn find_whole_show(&self) -> Option<BroadcastId> {
        let (id, serial) = self.closed_show?;
        (serial >= self.floor.max(self.control.floor()) && self.iter_partial().next().is_none())
            .then_some(id)
    }

    /// Returns the segments whose end is not signed, which may be the start of a longer one.
    pub fn iter_partial(&self) -> impl Iterator<Item = &SegmentId> {
        let is_sealed = |id: &SegmentId| {
            self.statements
                .find_signed_end(id.link(), id.serial)
                .is_some()
        };
        self.segments
            .iter()
            .filter(move |id| !id.is_complete && !is_sealed(id))
    }

    /// Returns the segments for which no key that is neither revoked nor implicated in a conflict
    /// has signed or vouched.
    pub fn iter_untrusted(&self) -> impl Iterator<Item = &SegmentId> {
        let floor = self.floor.max(self.control.floor());
        let proof = self
            .control
            .proof()
            .filter(|proof| proof.lower_serial() >= floor);
        let is_trusted = move |serial: u64| {
            serial >= floor
                && proof.is_none_or(|proof| {
                    serial != proof.first.serial() && serial != proof.second.serial()
                })
        };
        self.segments.iter().filter(move |id| {
            let voucher = || self.statements.find_vouch(id.link(), floor);
            !is_trusted(id.serial)
                && !voucher().is_some_and(|vouch| is_trusted(vouch.precedence().0))
        })
    }

    /// Returns the length of the file without its last segment, if only that is untrusted and the
    /// publisher died before it could vouch for it.
    pub fn find_trusted_length(&self) -> Option<u64> {
        let [_, .., last] = &self.segments[..] else {
            return None;
        };
        (self.is_unfinished && !last.is_complete && self.iter_untrusted().eq([last]))
            .then_some(self.last_segment_offset)
    }

    /// Returns the length of the file without its last segment, if the publisher vouched for the one before
    /// and died inside this one. A revocation would invalidate that segment.
    pub fn find_vouched_length(&self) -> Option<u64> {
        let [.., previous, last] = &self.segments[..] else {
            return None;
        };
        let is_vouched = |id: &SegmentId| self.statements.find_vouch(id.link(), 0).is_some();
        (self.is_unfinished && !last.is_complete && is_vouched(previous) && !is_vouched(last))
            .then_some(self.last_segment_offset)
    }

    /// Fails if the recording is empty or has an untrusted segment.
    pub fn check_trust(&self) -> Result<(), TrustError> {
        if self.segments.is_empty() {
            return Err(TrustError::Empty);
        }
        let mut untrusted = self.iter_untrusted();
        let Some(first @ &SegmentId { serial, .. }) = untrusted.next() else {
            return Ok(());
        };
        let last = untrusted.take_while(|id| id.serial == serial).last();
        let sequences = first.sequence..=last.unwrap_or(first).sequence;
        Err(match serial < self.floor.max(self.control.floor()) {
            true => TrustError::Revoked { sequences, serial },
            false => TrustError::Compromised { sequences, serial },
        })
    }

    pub(super) fn add_part(&mut self, part: &VerifiedPart) {
        let id = SegmentId::from_last_header(&part.header);
        self.segments.pop_if(|last| last.sequence == id.sequence);
        self.segments.push(id);
        // A signed end covers only the parts before it.
        self.closed_show = None;
        if let Some(init) = &part.init {
            self.manifest = Manifest::from_init(init).ok().flatten();
        }
        let omitted = (self.omission_tracker).push_header(self.manifest.as_ref(), 0, &part.header);
        self.highest_rendition_gaps.extend(omitted);
        let network = part.header.delegation.network();
        self.networks
            .extend(network.filter(|network| self.networks.last() != Some(network)));
        self.payload_bytes += part.payload.len() as u64;
    }
}
