//! Bounds on the publisher's clock, from freshness proofs.
//!
//! A statement signed at publisher time `T` over a nonce created at local time `t` shows that the
//! publisher's clock reads at most `T + (now - t)`. Delaying the answer only loosens that bound.
//!
//! A leaked session key can sign any time. Its statement therefore counts only while that key signs the
//! broadcast, never replaces one of the identity key, and is refuted by a header ahead of its bound.

use std::time::Duration;

use gust_log::{
    BroadcastId, CLOCK_TOLERANCE_SECONDS, Delegated, Delegation, FreshnessStatement, Hash,
    PartHeader, Position,
};
use gust_wire::{Instant, Now};

use super::window::Window;

/// Estimated ages at which a header counts as the live edge. The negative end allows for a slow
/// wall clock before the first proof.
pub(super) const FRESH_AGE_MS: std::ops::RangeInclusive<i64> = -5000..=4000;
/// A proof is renewed at this age, long before drift matters.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// The bound loosens by 1 ms a second: two clocks that NTP slews at its limit of 500 ppm.
const DRIFT_DIVISOR: i64 = 1000;
/// A smaller divergence of the wall and monotonic clocks is added to the bound. A larger one may
/// be a suspend or a clock step, which only a new proof tells apart.
const MAX_DIVERGENCE_MS: i64 = 500;
/// Divergence below this is rounding, or preemption between the two clock readings.
const MIN_DIVERGENCE_MS: i64 = 50;
/// A proof must tighten the bound by this much to be worth a signature check.
const MIN_IMPROVEMENT_MS: i64 = 100;
/// Sequences by which a header may exceed the proven clock, for rounding at segment boundaries.
const SEQUENCE_TOLERANCE: i64 = 2;

/// Estimates the publisher's clock. Without a proof, the estimate is the wall clock.
#[derive(Debug)]
pub(super) struct PublisherClock {
    secret: Hash,
    /// The newest proof first. The second keeps the playing broadcast proven while a rival or a
    /// successor appears.
    proofs: [Option<Proof>; 2],
    /// Wall clock minus monotonic clock.
    wall_offset_ms: i64,
    /// The same when it last agreed with a proof. It carries the session across a step of the wall clock.
    confirmed_offset_ms: i64,
    /// Nonces created before this instant may predate a suspend.
    valid_from: Instant,
}

/// The bound that one statement gives.
#[derive(Clone, Copy, Debug)]
pub(super) struct Proof {
    broadcast: BroadcastId,
    serial: u64,
    is_from_identity: bool,
    challenged_at: Instant,
    publisher_time_ms: i64,
    round_trip_ms: i64,
}

impl PublisherClock {
    pub fn new(now: Now, secret: Hash) -> Self {
        Self {
            secret,
            proofs: [None; 2],
            wall_offset_ms: get_wall_offset_ms(now),
            confirmed_offset_ms: get_wall_offset_ms(now),
            valid_from: now.instant,
        }
    }

    /// Accounts for time that the monotonic clock may have missed. Returns whether a new proof is needed.
    pub fn observe_time(&mut self, now: Now) -> bool {
        let divergence_ms = get_wall_offset_ms(now) - self.wall_offset_ms;
        if divergence_ms.abs() < MIN_DIVERGENCE_MS {
            return false;
        }
        self.wall_offset_ms += divergence_ms;
        if divergence_ms > MAX_DIVERGENCE_MS {
            self.valid_from = now.instant;
        } else if divergence_ms > 0 {
            for proof in self.proofs.iter_mut().flatten() {
                proof.publisher_time_ms += divergence_ms;
            }
        }
        divergence_ms > MAX_DIVERGENCE_MS
    }

    /// Returns an unpredictable nonce that encodes `now`, so that no pending nonce is stored.
    pub fn create_nonce(&self, now: Instant) -> Hash {
        let mut input = [0; 40];
        input[..32].copy_from_slice(&self.secret.0);
        input[32..].copy_from_slice(&now.as_micros().to_le_bytes());
        let mut nonce = Hash::compute(&input);
        nonce.0[..8].copy_from_slice(&input[32..]);
        nonce
    }

    /// Returns when this session created `nonce`, if it did and the nonce is still valid.
    pub fn get_nonce_time(&self, nonce: Hash) -> Option<Instant> {
        let created_at = Instant::from_micros(u64::from_le_bytes(*nonce.0.first_chunk()?));
        (created_at >= self.valid_from && self.create_nonce(created_at) == nonce)
            .then_some(created_at)
    }

    /// Returns whether `offered`, if authentic, should replace the current proof.
    pub fn is_improvement(&self, now: Instant, offered: &Proof) -> bool {
        let Some(current) = self.find_valid_proof(offered.broadcast) else {
            return true;
        };
        if offered.is_from_identity != current.is_from_identity {
            return offered.is_from_identity;
        }
        let gain_ms = current.get_upper_bound_ms(now) - offered.get_upper_bound_ms(now);
        gain_ms >= MIN_IMPROVEMENT_MS
            || offered.publisher_time_ms > current.get_upper_bound_ms(now) + MIN_IMPROVEMENT_MS
            || offered.challenged_at - current.challenged_at >= RENEWAL_INTERVAL
    }

    /// Stores the `proof` of a verified statement.
    pub fn insert_proof(&mut self, now: Now, mut proof: Proof) {
        let challenged_at = proof.challenged_at;
        let error_ms = proof
            .get_upper_bound_ms(now.instant)
            .abs_diff(now.unix_ms as i64);
        if error_ms <= CLOCK_TOLERANCE_SECONDS * 1000 {
            self.confirmed_offset_ms = self.wall_offset_ms;
        }
        // A renewal that is looser than the current bound confirms it.
        if let Some(&current) = self.find_valid_proof(proof.broadcast)
            && current.is_from_identity == proof.is_from_identity
            && let publisher_time_ms = current.get_upper_bound_ms(challenged_at)
            && (publisher_time_ms..publisher_time_ms + proof.round_trip_ms)
                .contains(&proof.publisher_time_ms)
        {
            proof = Proof {
                challenged_at,
                publisher_time_ms,
                ..current
            };
        }
        if self.proofs[0].is_some_and(|newest| newest.broadcast != proof.broadcast) {
            self.proofs[1] = self.proofs[0];
        }
        self.proofs[0] = Some(proof);
    }

    /// Forgets a proof that the authentic `header` refutes, and returns whether there was one.
    pub fn remove_refuted(&mut self, now: Now, header: &PartHeader) -> bool {
        let valid_from = self.valid_from;
        self.proofs.iter_mut().any(|proof| {
            proof
                .take_if(|proof| {
                    proof.challenged_at >= valid_from && proof.is_refuted_by(now.instant, header)
                })
                .is_some()
        })
    }

    /// Returns whether `header` was captured after the proven bound. Either a thief postdated it, or both of
    /// the viewer's clocks stopped, as in a paused virtual machine. Only a new proof tells which.
    pub fn exceeds_bound(&self, now: Instant, header: &PartHeader) -> bool {
        self.get_upper_bound_ms(now, header.broadcast)
            .is_some_and(|bound_ms| header.capture_time_ms as i64 > bound_ms + MIN_IMPROVEMENT_MS)
    }

    /// Forgets the proofs of revoked keys: a thief can sign any time.
    pub fn remove_revoked(&mut self, floor: u64) {
        for proof in &mut self.proofs {
            proof.take_if(|proof| proof.serial < floor);
        }
    }

    /// Returns whether `broadcast` has no valid proof, or one that is due for renewal.
    pub fn needs_proof(&self, now: Instant, broadcast: BroadcastId) -> bool {
        self.find_valid_proof(broadcast)
            .is_none_or(|proof| now - proof.challenged_at >= RENEWAL_INTERVAL)
    }

    /// Returns the most by which another proof could tighten the bound on `broadcast`.
    pub fn get_uncertainty_ms(&self, broadcast: BroadcastId) -> Option<i64> {
        Some(self.find_valid_proof(broadcast)?.round_trip_ms)
    }

    /// Returns whether the identity key has proven that `broadcast` is running.
    pub fn has_identity_proof(&self, broadcast: BroadcastId) -> bool {
        self.find_valid_proof(broadcast)
            .is_some_and(|proof| proof.is_from_identity)
    }

    /// Returns the proven upper bound on the clock of `broadcast`.
    pub fn get_upper_bound_ms(&self, now: Instant, broadcast: BroadcastId) -> Option<i64> {
        Some(self.find_valid_proof(broadcast)?.get_upper_bound_ms(now))
    }

    /// Returns the most likely age of `header`. It steers delivery and never justifies `Live`.
    pub fn estimate_age_ms(&self, now: Now, header: &PartHeader) -> i64 {
        let proof = self
            .find_proof(header.broadcast)
            .or(self.proofs.iter().flatten().next());
        let time_ms = proof.map_or(now.unix_ms as i64, |proof| {
            proof.get_upper_bound_ms(now.instant) - proof.round_trip_ms / 2
        });
        time_ms - header.capture_time_ms as i64
    }

    pub fn is_fresh(&self, now: Now, header: &PartHeader) -> bool {
        FRESH_AGE_MS.contains(&self.estimate_age_ms(now, header))
    }

    /// Returns the most likely Unix time on the clock of the publisher of `header`. A proof that an outage has delayed
    /// is seconds wide, so the wall clock counts if it lies within such a one.
    pub fn estimate_time_ms(&self, now: Now, header: &PartHeader) -> u64 {
        let proof = (self.find_proof(header.broadcast)).or(self.proofs.iter().flatten().next());
        if let Some(proof) = proof.filter(|proof| proof.round_trip_ms > MAX_DIVERGENCE_MS) {
            let lead_ms = proof.get_upper_bound_ms(now.instant) - now.unix_ms as i64;
            if (0..=proof.round_trip_ms + MIN_IMPROVEMENT_MS).contains(&lead_ms) {
                return now.unix_ms;
            }
        }
        (header.capture_time_ms).saturating_add_signed(self.estimate_age_ms(now, header))
    }

    /// Returns the proven bound on the clock of the broadcast of `header`, else the wall clock.
    pub fn get_time_ms(&self, now: Now, header: &PartHeader) -> i64 {
        let bound_ms = self.get_upper_bound_ms(now.instant, header.broadcast);
        bound_ms.unwrap_or(now.unix_ms as i64)
    }

    /// Returns whether the sequence of `header` is ahead of the clock, which honest ones never are.
    pub fn is_premature(&self, now: Now, header: &PartHeader) -> bool {
        let sequence = header.position.sequence;
        sequence > now.unix_ms.max(self.get_unix_ms(now.instant)) / 1000 + CLOCK_TOLERANCE_SECONDS
            || self
                .get_upper_bound_ms(now.instant, header.broadcast)
                .is_some_and(|bound_ms| sequence as i64 > bound_ms / 1000 + SEQUENCE_TOLERANCE)
    }

    /// Returns whether `delegation` has expired, both before and after any step of the wall clock.
    pub fn is_expired(&self, now: Now, delegation: &Delegation) -> bool {
        delegation.is_expired(now.unix_ms.min(self.get_unix_ms(now.instant)))
    }

    /// Returns the wall clock without the steps that no proof has confirmed.
    pub fn get_unix_ms(&self, now: Instant) -> u64 {
        (to_millis(now) + self.confirmed_offset_ms).max(0) as u64
    }

    fn find_proof(&self, broadcast: BroadcastId) -> Option<&Proof> {
        let mut proofs = self.proofs.iter().flatten();
        proofs.find(|proof| proof.broadcast == broadcast)
    }

    fn find_valid_proof(&self, broadcast: BroadcastId) -> Option<&Proof> {
        self.find_proof(broadcast)
            .filter(|proof| proof.challenged_at >= self.valid_from)
    }
}

impl Proof {
    pub fn new(
        now: Instant,
        challenged_at: Instant,
        statement: &Delegated<FreshnessStatement>,
    ) -> Self {
        Self {
            broadcast: statement.broadcast,
            serial: statement.serial(),
            is_from_identity: statement.channel == statement.delegation.session_key.into(),
            challenged_at,
            publisher_time_ms: statement.time_ms.min(1 << 53) as i64,
            round_trip_ms: to_millis(now) - to_millis(challenged_at),
        }
    }

    pub fn is_from_identity(&self) -> bool {
        self.is_from_identity
    }

    /// Returns whether the identity key signed `statement`, or the key of the broadcast's newest header
    /// in `window` did and no header there refutes it.
    pub fn is_credible(&self, statement: &Delegated<FreshnessStatement>, window: &Window) -> bool {
        let mut slots = (window.iter_from(Position::default()))
            .filter(|slot| slot.header.broadcast == self.broadcast);
        let head = slots.clone().next_back();
        self.is_from_identity
            || head.is_some_and(|head| head.header.delegation_hash == statement.delegation_hash)
                && statement.delegation.may_sign_freshness()
                && !slots.any(|slot| self.is_refuted_by(slot.seen_at, &slot.header))
    }

    /// Returns whether `header`, which arrived at `seen_at`, was captured after this bound.
    fn is_refuted_by(&self, seen_at: Instant, header: &PartHeader) -> bool {
        !self.is_from_identity
            && header.broadcast == self.broadcast
            && header.capture_time_ms as i64 > self.get_upper_bound_ms(seen_at) + MIN_IMPROVEMENT_MS
    }

    fn get_upper_bound_ms(&self, now: Instant) -> i64 {
        let elapsed_ms = to_millis(now) - to_millis(self.challenged_at);
        self.publisher_time_ms + elapsed_ms + elapsed_ms / DRIFT_DIVISOR
    }
}

/// Returns the milliseconds since the origin of the monotonic clock.
pub(super) fn to_millis(instant: Instant) -> i64 {
    (instant.as_micros() / 1000) as i64
}

fn get_wall_offset_ms(now: Now) -> i64 {
    now.unix_ms as i64 - to_millis(now.instant)
}
