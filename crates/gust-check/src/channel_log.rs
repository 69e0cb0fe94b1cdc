//! Everything that the history says about one channel, indexed for the checks.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::history::PlayRun;
use crate::interval::IntervalSet;
use crate::{
    Author, ChannelRank, Digest, Fetch, KeySerial, Part, Position, RelayIndex, SessionLog, Sign,
    SiteIndex, Slice, Time,
};

#[derive(Default)]
pub struct ChannelLog {
    pub rank: ChannelRank,
    /// Capture time and length of each offer.
    pub offers: Vec<(Time, u32)>,
    /// The signing log, in position order.
    pub signs: Vec<(Time, Sign)>,
    pub delegations: FxHashMap<(KeySerial, Digest), Delegation>,
    /// The renditions of each part that has several, by header.
    pub slices: FxHashMap<Digest, Vec<Slice>>,
    pub revocations: Vec<Revocation>,
    /// When a broadcast record first named each relay as a holder.
    pub holder_times: FxHashMap<RelayIndex, Time>,
    /// For the last header of a segment, when it was vouched for and by which key.
    pub vouches: FxHashMap<Digest, Vec<(Time, KeySerial)>>,
    /// The start of each leak (`true`) or equivocation (`false`).
    pub attacks: Vec<(Time, bool)>,
    /// When the encoder is stopped.
    pub stopped: IntervalSet,
    /// The start and end of each raid on this channel.
    pub raids: Vec<(Time, Time)>,
    pub relays: BTreeMap<RelayIndex, Knowledge>,
    pub segments: BTreeMap<u64, SegmentLog>,
    pub fetches: Vec<(Time, Fetch)>,
    pub streamer_traffic: Vec<(Time, u64)>,
    pub streamer_contacts: Vec<Time>,
    pub sessions: Vec<SessionLog>,
    /// What a viewer should receive, in capture order: the streamer's non-empty parts by index into
    /// `signs`, once more for each offer that was joined to one, and `None` for each offer that was never signed.
    pub media: Vec<(Time, Option<usize>)>,
    /// By header, the offers after the first that a part holds.
    joined_offer_counts: FxHashMap<Digest, Time>,
    sign_by_header: FxHashMap<Digest, usize>,
    /// The highest signed position over time.
    heads: Vec<(Time, Position)>,
}

pub struct Delegation {
    pub sequences: std::ops::RangeInclusive<u64>,
    pub expiry_time: Time,
}

pub struct Revocation {
    pub time: Time,
    pub floor: KeySerial,
    pub site: SiteIndex,
    pub bootstrap_relays: Vec<RelayIndex>,
}

/// What one relay or viewer received about the channel.
#[derive(Default)]
pub struct Knowledge {
    pub headers: Vec<(Time, Digest)>,
    pub floors: Vec<(Time, KeySerial)>,
    pub proofs: Vec<(Time, [Digest; 2])>,
    pub marks: Vec<Time>,
    /// The floor and the mark with which a relay started, each time.
    pub restorations: Vec<(Time, KeySerial, bool)>,
}

#[derive(Default)]
pub struct SegmentLog {
    pub acks: Vec<(Time, RelayIndex, Digest)>,
    pub saved_time: Option<Time>,
    /// When the streamer deleted its file.
    pub removed_time: Option<Time>,
    /// When its block was spread, and the relays that gave a receipt for a shard.
    pub spread: Option<(Time, std::sync::Arc<[RelayIndex]>)>,
}

impl ChannelLog {
    /// Returns the capture time of the part at `index` of the signing log. A rival's media has no
    /// offer that dates it, so its signed capture time counts, read on the streamer's clock.
    pub fn get_media_time(&self, index: usize) -> Time {
        let (_, sign) = &self.signs[index];
        let mut earlier_signs = self.signs[..=index].iter().map(|(_, sign)| sign);
        let reference = earlier_signs
            .rfind(|sign| sign.author == Author::Streamer)
            .unwrap_or(sign);
        reference.capture_time + sign.signed_capture_time - reference.signed_capture_time
    }

    /// Sorts the records and builds the indices.
    pub fn build_indices(&mut self) {
        self.offers.sort_unstable();
        self.revocations.sort_by_key(|revocation| revocation.time);
        self.attacks.sort_unstable();
        self.raids.sort_unstable();
        self.streamer_traffic.sort_unstable();
        self.sessions.sort_by_key(|session| session.info.session);
        // Equal content that is signed twice is one part, dated by its first signature.
        self.signs
            .sort_by_key(|(time, sign)| (sign.part.position, sign.part.header, *time));
        self.signs.dedup_by_key(|(_, sign)| sign.part.header);
        self.sign_by_header = self
            .signs
            .iter()
            .enumerate()
            .map(|(index, (_, sign))| (sign.part.header, index))
            .collect();

        self.heads = self
            .signs
            .iter()
            .map(|(time, sign)| (*time, sign.part.position))
            .collect();
        self.heads.sort_unstable();
        self.heads.dedup_by(|later, earlier| later.1 <= earlier.1);

        let signs = self.signs.iter().map(|(_, sign)| sign).enumerate();
        let signed = signs.filter(|(_, sign)| sign.author == Author::Streamer && sign.length > 0);
        self.media = signed
            .map(|(index, sign)| (sign.capture_time, Some(index)))
            .collect();
        self.add_remaining_offers();
        self.media.sort_unstable();
    }

    /// Adds the offers with which no part begins to `media`. Such an offer was joined to the preceding part if
    /// that has the bytes for all of it, and otherwise was never signed.
    fn add_remaining_offers(&mut self) {
        let mut signed = FxHashMap::<Time, (u32, usize)>::default();
        for &(time, index) in &self.media {
            let index = index.expect("media has only signed parts so far");
            let (byte_count, last_index) = signed.entry(time).or_default();
            (*byte_count, *last_index) = (*byte_count + self.signs[index].1.length, index);
        }
        let (mut spare_bytes, mut index) = (0, 0);
        for &(time, length) in &self.offers {
            if let Some(&(byte_count, last_index)) = signed.get(&time) {
                (spare_bytes, index) = (byte_count.saturating_sub(length), last_index);
            } else if (1..=spare_bytes).contains(&length) {
                spare_bytes -= length;
                self.media.push((time, Some(index)));
                let header = self.signs[index].1.part.header;
                *self.joined_offer_counts.entry(header).or_default() += 1;
            } else {
                spare_bytes = 0;
                self.media.push((time, None));
            }
        }
    }

    /// Returns the number of offers for which the part of `sign` plays.
    pub fn count_offers(&self, sign: &Sign) -> Time {
        1 + (self.joined_offer_counts.get(&sign.part.header)).map_or(0, |&count| count)
    }

    pub fn find_sign(&self, header: Digest) -> Option<&(Time, Sign)> {
        self.sign_by_header
            .get(&header)
            .map(|&index| &self.signs[index])
    }

    /// Follows the backlinks from `header`, yielding indices into `signs`.
    pub fn iter_chain(&self, header: Digest) -> impl Iterator<Item = usize> {
        std::iter::successors(self.sign_by_header.get(&header).copied(), |&index| {
            self.sign_by_header
                .get(&self.signs[index].1.part.previous)
                .copied()
        })
    }

    /// Returns the time and the key of each vouch that covers `sign`.
    pub fn iter_vouches(&self, sign: &Sign) -> impl Iterator<Item = (Time, KeySerial)> {
        let (first, header) = (sign.part.position, sign.part.header);
        let last = Position {
            part: Position::END_OF_SEGMENT,
            ..first
        };
        let ends = self
            .get_signs_between(first, last)
            .iter()
            .map(|(_, end)| end.part);
        ends.filter_map(move |end| {
            let vouches = self.vouches.get(&end.header)?;
            let index = self
                .iter_chain(end.header)
                .nth((end.position.part - first.part) as usize)?;
            (self.signs[index].1.part.header == header).then_some(vouches)
        })
        .flatten()
        .copied()
    }

    /// Returns whether, by `time`, a key that `floor` does not revoke has vouched for `sign`.
    pub fn is_vouched(&self, sign: &Sign, floor: KeySerial, time: Time) -> bool {
        self.iter_vouches(sign)
            .any(|(vouch_time, key)| vouch_time <= time && key >= floor)
    }

    /// Returns the highest floor that the owner has asked for by `time`.
    pub fn find_floor(&self, time: Time) -> KeySerial {
        let earlier = self
            .revocations
            .iter()
            .filter(|revocation| revocation.time <= time);
        earlier
            .map(|revocation| revocation.floor)
            .max()
            .unwrap_or(0)
    }

    pub fn find_slice(&self, header: Digest, rendition: u8) -> Option<&Slice> {
        self.slices.get(&header)?.get(usize::from(rendition))
    }

    /// Returns the parts of `run` as indices into `signs`, or `None` unless all were signed.
    pub fn resolve_run(&self, run: &PlayRun) -> Option<Vec<usize>> {
        let mut indices: Vec<usize> = self
            .iter_chain(run.last.header)
            .take(run.count_plays())
            .collect();
        indices.reverse();
        let fingerprints = indices.iter().map(|&index| {
            let part = self.signs[index].1.part;
            let payload = self
                .find_slice(part.header, run.rendition)
                .map_or(part.payload, |slice| slice.payload);
            Part { payload, ..part }.compute_fingerprint()
        });
        (fingerprints.fold(0, u64::wrapping_add) == run.fingerprint).then_some(indices)
    }

    /// Returns the signatures at the positions from `first` to `last`.
    pub fn get_signs_between(&self, first: Position, last: Position) -> &[(Time, Sign)] {
        let signs = &self.signs[self
            .signs
            .partition_point(|(_, sign)| sign.part.position < first)..];
        &signs[..signs.partition_point(|(_, sign)| sign.part.position <= last)]
    }

    /// Returns the highest position that anyone had signed by `time`.
    pub fn find_head(&self, time: Time) -> Option<Position> {
        let count = self
            .heads
            .partition_point(|&(head_time, _)| head_time <= time);
        self.heads[..count].last().map(|&(_, position)| position)
    }

    /// Returns the two signatures of a proof if they conflict and both existed by `time`.
    pub fn resolve_proof(&self, headers: [Digest; 2], time: Time) -> Option<[&Sign; 2]> {
        let ((left_time, left), (right_time, right)) =
            (self.find_sign(headers[0])?, self.find_sign(headers[1])?);
        (is_conflict(left, right) && *left_time.max(right_time) <= time).then_some([left, right])
    }
}

/// Returns whether two parts belong to different versions of one segment.
pub fn is_conflict(left: &Sign, right: &Sign) -> bool {
    let (lower, higher) = if left.part.position <= right.part.position {
        (left, right)
    } else {
        (right, left)
    };
    lower.part.header != higher.part.header
        && lower.part.position.sequence == higher.part.position.sequence
        && (lower.part.position == higher.part.position || lower.is_last)
}
