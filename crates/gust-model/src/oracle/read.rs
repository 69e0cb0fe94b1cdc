//! What every check of a read needs.

use std::fmt::Display;
use std::ops::RangeInclusive;

use gust_log::Part;

use super::log::{ChannelLog, SPREAD_MS, Segment};
use crate::finding::{Class, Limit, Verdict};
use crate::history::Read;
use crate::scenario::{Phase, Role};

/// The output is valid, but could not be confirmed as the newest or as complete.
pub const UNCONFIRMED_EXIT_CODE: i32 = 4;
/// The time after a partition in which its sides exchange what they missed.
const RECONNECT_MS: u64 = 15_000;

/// Judges one read.
pub struct ReadCheck<'a> {
    pub log: &'a ChannelLog<'a>,
    pub read: &'a Read,
    pub verdict: &'a mut Verdict,
}

impl<'a> ReadCheck<'a> {
    pub fn get_times(&self) -> RangeInclusive<u64> {
        self.read.machine.started_ms..=self.read.ended_ms
    }

    /// Reports a violation, unless the read already has one of that class and limit.
    pub fn report(&mut self, class: Class, limit: Option<Limit>, description: impl Display) {
        let prefix = format!("{} {:?}: ", self.read.machine.host, self.read.kind);
        let mut violations = self.verdict.violations.iter();
        if !violations.any(|other| {
            (other.class, other.limit) == (class, limit) && other.description.starts_with(&prefix)
        }) {
            self.verdict
                .add_violation(class, limit, format!("{prefix}{description}"));
        }
    }

    /// Returns whether the read can use an honest one of its contacts at `time_ms`.
    pub fn has_honest_contact(&self, time_ms: u64) -> bool {
        let (relays, side) = (&self.log.history.relays, self.read.machine.side);
        (self.read.contacts.iter())
            .any(|&index| relays.is_helpful(index, side, &(time_ms..=time_ms)))
    }

    /// Returns the accepted limit that can hide a whole show, or a record, from the read at `time_ms`.
    pub fn find_hiding_limit(&self, time_ms: u64) -> Option<Limit> {
        let (relays, machine) = (&self.log.history.relays, &self.read.machine);
        if !self.has_honest_contact(machine.started_ms) {
            return Some(Limit::NoHonestContact);
        }
        let times = machine.started_ms.saturating_sub(RECONNECT_MS)..=time_ms;
        relays.find_quorum_limit(&times)
    }

    /// Returns the accepted limit that explains why the read knew nothing of `segment` at `time_ms`. One that has
    /// `seen_runs` knows of their shows.
    pub fn find_omission_limit(
        &self,
        segment: &Segment,
        seen_runs: &[usize],
        time_ms: u64,
    ) -> Option<Limit> {
        if seen_runs.contains(&segment.run_index) {
            None
        } else if !self.log.is_show_registered_by(segment.show, time_ms) {
            Some(Limit::UnregisteredShow)
        } else {
            self.find_hiding_limit(time_ms)
        }
    }

    /// Checks a part that the user got at `time_ms`, and returns its segment.
    pub fn check_part(&mut self, part: &Part, time_ms: u64) -> Option<&'a Segment<'a>> {
        let (log, position) = (self.log, part.header.position);
        let Some(segment) = log.find_signed(part) else {
            self.report(
                Class::WrongBytes,
                None,
                format!("nobody signed its part {position}"),
            );
            return None;
        };
        match log.get_run(segment.run_index).role {
            Role::Thief => self.check_stolen(segment, time_ms),
            Role::Standby => self.check_standby(segment),
            Role::Streamer => {}
        }
        Some(segment)
    }

    /// Returns whether the read must succeed: the network has recovered, a read quorum exists, and nothing saved is lost or disputed.
    pub fn must_succeed(&self) -> bool {
        let log = self.log;
        self.read.phase == Phase::Recovered
            && self.find_hiding_limit(self.read.ended_ms).is_none()
            && !log.history.relays.lacks_registrars(self.read.ended_ms)
            && !log.has_fork()
            && !log.segments.iter().any(|segment| log.is_lost(segment))
    }

    fn check_stolen(&mut self, segment: &Segment, time_ms: u64) {
        let revoked_ms = self.log.find_revocation_ms(segment);
        let limit = match revoked_ms.filter(|revoked_ms| revoked_ms + SPREAD_MS <= time_ms) {
            None => Some(Limit::UnrevokedStolenKey),
            Some(revoked_ms) => {
                let (relays, recent_ms) = (&self.log.history.relays, time_ms - RECONNECT_MS);
                let is_cut_off = self.read.machine.has_outage(&(recent_ms..=time_ms))
                    || [revoked_ms, recent_ms].iter().all(|&start| {
                        relays
                            .iter_partitions(&(start..=start + RECONNECT_MS))
                            .next()
                            .is_some()
                    });
                is_cut_off
                    .then_some(Limit::RevocationBeyondPartition)
                    .or((self.find_hiding_limit(time_ms))
                        .filter(|&limit| limit == Limit::NoHonestContact))
            }
        };
        self.report(
            Class::RevokedVideo,
            limit,
            format!("has the thief's sequence {}", segment.sequence),
        );
    }

    /// Once the streamer has vouched for its own branch of a fork, the other is no longer the channel's.
    fn check_standby(&mut self, segment: &Segment) {
        let (log, started_ms) = (self.log, self.read.machine.started_ms);
        let vouch_ms = log
            .history
            .vouch_times
            .first()
            .filter(|&time_ms| time_ms + SPREAD_MS <= started_ms);
        let Some(winner) = log.find_vouched_run() else {
            return;
        };
        let is_saved = |sequence| {
            log.segments.iter().any(|own| {
                (own.run_index, own.sequence) == (winner, sequence)
                    && own.is_saved_by(*vouch_ms.unwrap_or(&0))
            })
        };
        let mut branch = log
            .segments
            .iter()
            .filter(|other| other.run_index == segment.run_index);
        let broadcast = segment.parts[0].1.header.broadcast;
        if !log.is_kept_tail(segment, winner)
            && branch.any(|other| {
                other.sequence <= segment.sequence
                    && other.parts[0].1.header.broadcast == broadcast
                    && is_saved(other.sequence)
            })
        {
            self.report(
                Class::LosingBranch,
                None,
                format!(
                    "has sequence {} of the branch that a vouch rejected",
                    segment.sequence
                ),
            );
        }
    }
}
