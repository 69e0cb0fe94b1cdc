//! Whom a round asks next. A read asks as few relays as should give a quorum, and a registration asks all.
//!
//! See `journal/read-quorum-dials.md`.

use gust_log::{Advertisement, RelayId, compute_quorum_size};

use crate::{Contact, MAX_CONTACT_COUNT, Transport};

/// The lists with a quorum must outnumber the others by this many, unless no introducer is left to ask. With a
/// fifth of the relays colluding, they get this lead in 0.12% of the reads, and a majority of 16 in 0.15%.
pub(super) const MIN_VIEW_LEAD: usize = 6;
/// Most requests for each missing answer.
const MAX_REQUESTS_PER_ANSWER: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RoundKind {
    Registration,
    Read,
}

/// A relay that a round may ask.
#[derive(Debug)]
pub(super) struct Peer {
    /// The key that its connection must have, or has proved.
    pub id: Option<RelayId>,
    /// The client chose it without any relay's help.
    pub is_introducer: bool,
    pub state: RequestState,
    /// Its request became overdue, and it has neither answered nor refused since.
    pub is_silent: bool,
    /// The registrars that an introducer listed.
    pub view: Vec<RelayId>,
    /// No quorum among `view` counts.
    pub is_view_partial: bool,
    /// Of the request for the roster entries of `view`.
    pub lookup: RequestState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestState {
    Unsent,
    Expected,
    /// Still open, but another relay is asked in its place.
    Overdue,
    /// Sent again after the quorum, and expected until the round ends.
    Repeated,
    Answered,
    /// Also a refusal.
    Failed,
}

/// The next request. Each variant but `Listed` holds an index among the peers.
pub(super) enum Selection {
    Peer(usize),
    Listed(Contact),
    Lookup(usize),
}

pub(super) struct Selector<'a> {
    pub kind: RoundKind,
    pub peers: &'a [Peer],
    /// The verified roster entries and how to dial them. `None` if only `peers` may be asked.
    pub directory: Option<(&'a [Advertisement], Transport)>,
    pub stall_count: usize,
}

/// The state of the quorum among one introducer's registrars.
#[derive(Default)]
struct ViewProgress {
    missing_count: usize,
    expected_count: usize,
    unsent_count: usize,
    first_unsent: Option<Selection>,
    /// Registrars whose roster entries the introducer may still supply.
    unknown_count: usize,
}

impl RequestState {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Expected | Self::Overdue | Self::Repeated)
    }
}

impl Peer {
    pub fn new(id: Option<RelayId>, is_introducer: bool) -> Self {
        Self {
            id,
            is_introducer,
            state: RequestState::Unsent,
            is_silent: false,
            view: Vec::new(),
            is_view_partial: false,
            lookup: RequestState::Unsent,
        }
    }

    pub fn has_open_request(&self) -> bool {
        self.state.is_open() || self.lookup.is_open()
    }

    pub fn has_expected_request(&self) -> bool {
        [self.state, self.lookup].contains(&RequestState::Expected)
            || self.state == RequestState::Repeated
    }
}

impl Selector<'_> {
    /// Introducers go first, since nothing is decided without them.
    pub fn select_request(&self) -> Option<Selection> {
        let introducers = self.peers.iter().enumerate();
        let views = Vec::from_iter(
            (introducers.filter(|(_, peer)| !peer.view.is_empty()))
                .map(|(index, peer)| (index, self.measure_view(peer))),
        );
        if let Some(index) = self.select_introducer(&views) {
            return Some(Selection::Peer(index));
        }
        let is_looking_up = (self.peers.iter()).any(|peer| peer.lookup == RequestState::Expected);
        views.into_iter().find_map(|(index, view)| {
            let needs_lookup = view.unknown_count > 0
                && self.peers[index].lookup == RequestState::Unsent
                && !is_looking_up;
            (view.expected_count < self.compute_width(view.missing_count))
                .then(|| (view.first_unsent).or(needs_lookup.then_some(Selection::Lookup(index))))?
        })
    }

    /// Returns the first introducer that has not been asked, unless enough have answered.
    pub fn find_unsent_introducer(&self) -> Option<usize> {
        let views = self.peers.iter().filter(|peer| !peer.view.is_empty());
        (self.peers.iter())
            .position(|peer| peer.is_introducer && peer.state == RequestState::Unsent)
            .filter(|_| views.count() < MAX_CONTACT_COUNT)
    }

    fn select_introducer(&self, views: &[(usize, ViewProgress)]) -> Option<usize> {
        let is_lost = |(index, view): &&(usize, ViewProgress)| {
            self.peers[*index].is_view_partial
                || view.expected_count + view.unsent_count + view.unknown_count < view.missing_count
        };
        let lost_count = views.iter().filter(is_lost).count();
        let max_missing_count = MAX_CONTACT_COUNT.saturating_sub(views.len());
        let width = match self.kind {
            RoundKind::Registration => max_missing_count,
            RoundKind::Read => self.compute_width(
                ((MIN_VIEW_LEAD + 2 * lost_count).saturating_sub(views.len()))
                    .min(max_missing_count),
            ),
        };
        let expected = (self.peers.iter())
            .filter(|peer| peer.is_introducer && peer.state == RequestState::Expected);
        (self.find_unsent_introducer()).filter(|_| expected.count() < width)
    }

    /// Returns how many requests should yield `missing_count` answers: a third more, and more after each stall.
    fn compute_width(&self, missing_count: usize) -> usize {
        match self.kind {
            RoundKind::Registration => usize::MAX,
            RoundKind::Read => (missing_count * (4 + 2 * self.stall_count) / 3)
                .min(missing_count * MAX_REQUESTS_PER_ANSWER),
        }
    }

    fn measure_view(&self, introducer: &Peer) -> ViewProgress {
        let mut view = ViewProgress {
            missing_count: compute_quorum_size(introducer.view.len()),
            ..ViewProgress::default()
        };
        let is_lookup_possible = matches!(
            introducer.lookup,
            RequestState::Unsent | RequestState::Expected
        );
        for &id in &introducer.view {
            let has_state = |state| (self.find_peers(id)).any(|(_, peer)| peer.state == state);
            let unsent = if has_state(RequestState::Answered) {
                view.missing_count = view.missing_count.saturating_sub(1);
                None
            } else if has_state(RequestState::Expected) {
                view.expected_count += 1;
                None
            } else if let Some((index, peer)) = self.find_peers(id).next() {
                (peer.state == RequestState::Unsent).then_some(Selection::Peer(index))
            } else if let Some((relays, transport)) = self.directory {
                let entry = relays.iter().find(|relay| relay.id() == id);
                view.unknown_count += usize::from(entry.is_none() && is_lookup_possible);
                (entry.and_then(|relay| Contact::from_advertisement(relay, transport)))
                    .map(Selection::Listed)
            } else {
                None
            };
            view.unsent_count += usize::from(unsent.is_some());
            view.first_unsent = view.first_unsent.or(unsent);
        }
        view
    }

    fn find_peers(&self, id: RelayId) -> impl Iterator<Item = (usize, &Peer)> {
        (self.peers.iter().enumerate()).filter(move |(_, peer)| peer.id == Some(id))
    }
}
