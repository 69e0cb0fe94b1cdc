//! What a fetch checks beyond signatures before its segments count as the streamer's.

use gust_log::{CLOCK_TOLERANCE_SECONDS, ChannelControl, ConflictProof, IDENTITY_SERIAL};

use super::types::FetchedSegment;

/// The control records under which the valid segments of a fetch were released.
#[derive(Debug, Default)]
pub(super) struct ReleaseHistory {
    /// The lowest serial on which the validity of one rests, unless that is the identity key's.
    lowest_serial: Option<u64>,
    /// The version of the conflict proof when the first such segment was released.
    proof_serial: Option<u64>,
}

impl ReleaseHistory {
    pub fn record_segment(&mut self, segment: &FetchedSegment, control: &ChannelControl) {
        let serial = segment.id.serial.max(segment.voucher_serial.unwrap_or(0));
        if segment.is_revoked || serial == IDENTITY_SERIAL {
            return;
        }
        if self.lowest_serial.is_none() {
            self.proof_serial = control.proof().map(ConflictProof::lower_serial);
        }
        self.lowest_serial = Some(self.lowest_serial.unwrap_or(serial).min(serial));
    }

    /// Returns whether a revocation of session keys would invalidate a released segment.
    pub fn has_revocable_segment(&self) -> bool {
        self.lowest_serial.is_some()
    }

    /// Returns whether `control` may change the verdict on a released segment.
    pub fn is_outdated(&self, control: &ChannelControl) -> bool {
        self.lowest_serial.is_some_and(|serial| {
            control.is_revoked(serial)
                || control.proof().map(ConflictProof::lower_serial) != self.proof_serial
        })
    }
}

impl FetchedSegment {
    /// Returns whether only the holder of the identity key can have produced the segment as it is.
    pub(crate) fn is_from_identity(&self) -> bool {
        self.voucher_serial == Some(IDENTITY_SERIAL) && self.is_sealed
            || self.has_automatic_key()
                && self.id.is_complete
                && self.voucher_serial.is_none()
                && !self.is_revoked
    }

    /// Returns whether its key was never exported. Its publisher vouches for each segment once it is stored.
    pub(super) fn has_automatic_key(&self) -> bool {
        !self.first_header().delegation.may_sign_freshness()
    }

    /// Returns whether a revoked rival may be the streamer's saved segment, and this one a thief's. A
    /// revocation does not say which, unless this one's key was issued after it and before the sequence.
    pub(super) fn may_replace_revoked(&self) -> bool {
        // The range of an exported key starts one clock tolerance before its issue.
        let key = &self.first_header().delegation;
        let is_refuted = |rival: &Self| {
            rival.id.serial < key.revocation_floor
                && key.first_sequence + CLOCK_TOLERANCE_SECONDS <= self.id.sequence
        };
        !self.is_from_identity()
            && self.voucher_serial <= Some(self.id.serial)
            && self
                .rivals
                .iter()
                .any(|rival| rival.is_sealed && !is_refuted(rival))
    }
}
