//! Asks relays of every source for the records before an exported key or a rewind plays.
//!
//! One seed, or the cache, may supply all of a viewer's first relays, and they may hide a revocation. A
//! stream whose freshness the identity key proves needs no check, so its raids spare the link's relays.

use std::time::Duration;

use gust_wire::{Contact, Instant, MIN_SEARCH_WIDTH};

use super::key_gate::SLOW_LINK_TIMEOUT;
use super::link::{AddressKey, Link};
use super::pool::Pool;
use crate::ViewerConfig;

/// Relays of each source that are asked, so that one is left after any two crashes.
const CONTACTS_PER_SOURCE: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A relay that has not answered this many dials has probably left.
const MAX_ROUND_COUNT: u8 = 4;

#[derive(Debug)]
pub(super) struct SourceCheck {
    unanswered: Vec<Contact>,
    started_at: Option<Instant>,
    round_count: u8,
}

impl SourceCheck {
    /// Draws relays from each of `sources` that has too few among the first of `config.bootstrap`.
    pub fn begin(
        sources: &[&[Contact]],
        config: &ViewerConfig,
        rng: &mut fastrand::Rng,
    ) -> Option<Box<Self>> {
        let is_first = |contact: &&Contact| {
            (config.bootstrap.iter().take(MIN_SEARCH_WIDTH))
                .any(|first| first.address == contact.address)
        };
        let mut unanswered = Vec::new();
        for source in sources {
            let count = CONTACTS_PER_SOURCE.saturating_sub(source.iter().filter(is_first).count());
            let others = (source.iter())
                .filter(|contact| config.transport.can_dial(contact) && !is_first(contact));
            unanswered.extend(rng.choose_multiple(others, count).into_iter().cloned());
        }
        (!unanswered.is_empty() && !config.is_pinned).then(|| {
            Box::new(Self {
                unanswered,
                started_at: None,
                round_count: 0,
            })
        })
    }

    /// Dials the relays that are due, and returns whether play must wait for their answers.
    pub fn poll_answers(&mut self, now: Instant, pool: &mut Pool) -> bool {
        let elapsed = now - *self.started_at.get_or_insert(now);
        (self.unanswered).retain(|contact| !has_link(pool, contact, Link::has_sent_records));
        if elapsed >= RETRY_INTERVAL * self.round_count.into() {
            self.round_count += 1;
            for contact in &self.unanswered {
                if pool.is_dialable(now, contact) {
                    pool.open_link(now, contact.clone(), None);
                }
            }
        }
        elapsed < SLOW_LINK_TIMEOUT
            && (self.unanswered.iter()).any(|contact| has_link(pool, contact, |_| true))
    }

    pub fn is_finished(&self) -> bool {
        self.unanswered.is_empty() || self.round_count == MAX_ROUND_COUNT
    }
}

fn has_link(pool: &Pool, contact: &Contact, predicate: impl Fn(&Link) -> bool) -> bool {
    let address = AddressKey::new(&contact.address);
    (pool.links.iter()).any(|link| link.address == address && predicate(link))
}
