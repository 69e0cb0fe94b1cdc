//! What every client's search for a channel's relays has in common.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use gust_log::{
    Advertisement, ChannelId, HOME_COUNT, OrderBound, PublicKey, REGISTRAR_COUNT, RankKey,
    Rejection, RelayId, compute_storage_order,
};

use crate::MAX_RELAYS_PER_MESSAGE;

/// Relays asked at first. With a fifth of them malicious, 0.03% of searches reach no honest one.
pub const MIN_SEARCH_WIDTH: usize = 5;
/// A search widens at this interval: a handshake and one request on a 250 ms path.
pub const SEARCH_STEP_DURATION: Duration = Duration::from_millis(800);
const SEARCH_WIDTHS: [usize; 3] = [
    MIN_SEARCH_WIDTH,
    4 * MIN_SEARCH_WIDTH,
    MAX_RELAYS_PER_MESSAGE,
];

/// Returns how many relays a search asks at once after `elapsed` without enough answers. A paused
/// relay fails only by a timeout, so a fixed width is too slow when most relays are down.
pub fn compute_search_width(elapsed: Duration) -> usize {
    let step_count = elapsed.as_millis() / SEARCH_STEP_DURATION.as_millis();
    SEARCH_WIDTHS[(step_count as usize).min(SEARCH_WIDTHS.len() - 1)]
}

/// The latest answers by which a [`StorageOrder`] judges its relays.
const MAX_ANSWER_COUNT: usize = 16;
/// A relay that none of them lists is forgotten once this many omit it: its lease has lapsed.
const MAX_OMISSION_COUNT: usize = 8;
/// Ranks that relays which most answers omit can take ahead of the others.
const MAX_DISPUTED_COUNT: usize = REGISTRAR_COUNT;

/// The first [`MAX_RELAYS_PER_MESSAGE`] relays of a channel's storage order, merged from several
/// answers. A relay can omit entries but cannot forge a rank, so one honest answer gives the first ranks.
/// It can also list relays whose leases have lapsed, which must not displace all the others.
#[derive(Debug)]
pub struct StorageOrder {
    channel: ChannelId,
    authorities: Arc<[PublicKey]>,
    /// Up to twice as many as the order has, in that order.
    relays: Vec<Advertisement>,
    answers: VecDeque<Answer>,
}

#[derive(Debug)]
struct Answer {
    /// Sorted by ID.
    listed: Box<[Advertisement]>,
    /// It would have listed any relay that affects this.
    bound: OrderBound,
}

impl StorageOrder {
    /// Creates an empty order that accepts relays certified by `authorities`.
    pub fn new(channel: ChannelId, authorities: Arc<[PublicKey]>) -> Self {
        Self {
            channel,
            authorities,
            relays: Vec::new(),
            answers: VecDeque::new(),
        }
    }

    /// Verifies and ranks the entries of one answer. Fewer than [`HOME_COUNT`] say nothing about other relays.
    /// After an error the order is unchanged.
    pub fn add_relays(&mut self, mut relays: Vec<Advertisement>) -> Result<(), Rejection> {
        relays.truncate(MAX_RELAYS_PER_MESSAGE);
        let answer = (relays.len() >= HOME_COUNT).then(|| Answer {
            listed: {
                let mut listed = Box::<[_]>::from(&relays[..]);
                listed.sort_unstable_by_key(|relay| relay.id());
                listed
            },
            bound: {
                let (keys, ranks) = (list_keys(&relays), Vec::from_iter(0..relays.len()));
                OrderBound::new(self.channel, &keys, &ranks, 0)
            },
        });
        if merge_relays(&mut self.relays, relays, &self.authorities)? || answer.is_some() {
            self.answers.extend(answer);
            (self.answers).drain(..self.answers.len().saturating_sub(MAX_ANSWER_COUNT));
            self.rank_relays();
        }
        Ok(())
    }

    /// Removes an expelled relay.
    pub fn remove_relay(&mut self, id: RelayId) {
        self.relays.retain(|relay| relay.id() != id);
    }

    /// Returns the order without the relays that most answers omit, such as lapsed ones that a liar lists.
    pub fn iter_undisputed(&self) -> impl Iterator<Item = &Advertisement> {
        self.iter().filter(|relay| {
            let (listing_count, omission_count) = self.count_votes(relay);
            omission_count <= listing_count
        })
    }

    fn rank_relays(&mut self) {
        let (mut agreed, mut disputed) = (Vec::new(), Vec::new());
        for relay in std::mem::take(&mut self.relays) {
            match self.count_votes(&relay) {
                (0, MAX_OMISSION_COUNT..) => {}
                (listing_count, omission_count) if omission_count > listing_count => {
                    disputed.push(relay)
                }
                _ => agreed.push(relay),
            }
        }
        let mut disputed = self.sort_relays(disputed);
        let demoted = disputed.split_off(MAX_DISPUTED_COUNT.min(disputed.len()));
        self.relays = self.sort_relays([agreed, disputed].concat());
        self.relays.extend(demoted);
        self.relays.truncate(2 * MAX_RELAYS_PER_MESSAGE);
    }

    /// Returns how many answers list `relay`, and how many omit it although it ranks within them.
    fn count_votes(&self, relay: &Advertisement) -> (usize, usize) {
        let key = RankKey::from(relay);
        let (mut listing_count, mut omission_count) = (0, 0);
        for answer in &self.answers {
            if (answer
                .listed
                .binary_search_by_key(&relay.id(), |listed| listed.id()))
            .is_ok()
            {
                listing_count += 1;
            } else if answer.bound.is_affected_by(&key) {
                omission_count += 1;
            }
        }
        (listing_count, omission_count)
    }

    fn sort_relays(&self, relays: Vec<Advertisement>) -> Vec<Advertisement> {
        let indices = compute_storage_order(self.channel, &list_keys(&relays), relays.len());
        indices.iter().map(|&index| relays[index].clone()).collect()
    }
}

fn list_keys(relays: &[Advertisement]) -> Vec<RankKey> {
    relays.iter().map(RankKey::from).collect()
}

impl Deref for StorageOrder {
    type Target = [Advertisement];

    fn deref(&self) -> &[Advertisement] {
        &self.relays[..self.relays.len().min(MAX_RELAYS_PER_MESSAGE)]
    }
}

/// Verifies the entries of one answer that are newer than those in `known`, and moves them to its
/// end. Returns whether there were any.
pub fn merge_relays(
    known: &mut Vec<Advertisement>,
    mut relays: Vec<Advertisement>,
    authorities: &[PublicKey],
) -> Result<bool, Rejection> {
    relays.truncate(MAX_RELAYS_PER_MESSAGE);
    relays.retain(|relay| {
        // While a network changes its authority, honest relays know one that the client does not.
        authorities.contains(&relay.certificate.authority)
            && known
                .iter()
                .all(|entry| entry.id() != relay.id() || relay.replaces(entry))
    });
    for relay in &relays {
        relay.verify(authorities)?;
    }
    let has_changed = !relays.is_empty();
    for relay in relays {
        known.retain(|entry| entry.id() != relay.id());
        known.push(relay);
    }
    Ok(has_changed)
}
