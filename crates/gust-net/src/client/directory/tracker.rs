//! Keeps the catalog current: five relays name the listed channels, and each channel's first ranks show whether it is live.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, join4, select};
use gust_log::{Advertisement, ChannelId};
use gust_platform::generate_short_seed;
use gust_transport::{Clock, SystemClock, sleep};
use gust_wire::{Contact, Instant, MAX_CONTACT_COUNT, Network, Now, Transport};

use super::catalog::{Catalog, PROFILE_WAIT_SECONDS};
use super::live_channel::{ChannelChange, LiveChannel};
use super::source::Source;
use super::survey::{Roster, SurveyTarget};
use crate::client::{DeliveryError, query_leased_relays, query_network_time};

/// A source can only omit channels. All five collude in 3 of 10,000 draws.
const SOURCE_COUNT: usize = 5;
/// One source is replaced this often, so that no such draw lasts.
const SOURCE_ROTATION_INTERVAL: Duration = Duration::from_secs(300);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const SOURCE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The start waits for its sources until this long after the last new channel. A source counts for as long after its last answer.
const START_TIMEOUT: Duration = Duration::from_secs(12);
const START_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Bounds on the time from one periodic survey's start to the next, which is otherwise twice its duration.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(25);
/// Time between two urgent surveys, and between two reports of changes.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// The result of [`list_channels`].
#[derive(Clone, Debug)]
pub struct ChannelList {
    /// The largest audience first.
    pub channels: Vec<LiveChannel>,
    /// Otherwise so few relays have answered that channels may be missing.
    pub is_confirmed: bool,
}

/// Returns the listed channels of `network` that are live.
pub async fn list_channels(network: &Network) -> Result<ChannelList, DeliveryError> {
    let tracker = Tracker::new(network)?;
    tracker
        .run_with_sources(async {
            let mut is_confirmed = tracker.load_catalog().await?;
            let mut targets = tracker.catalog.borrow().list_targets();
            targets.retain(|target| target.is_wide);
            tracker.survey_channels(&targets).await;
            tracker.wait_for_profiles().await;
            let mut channels = Vec::new();
            for change in tracker.take_changes() {
                match change {
                    ChannelChange::Live(channel) => channels.push(*channel),
                    ChannelChange::Unknown(_) => is_confirmed = false,
                    ChannelChange::Offline(_) | ChannelChange::Sources { .. } => {}
                }
            }
            channels.sort_by_key(|live| (Reverse(live.viewer_count()), live.channel()));
            Ok(ChannelList {
                channels,
                is_confirmed,
            })
        })
        .await
}

/// Passes the live listed channels of `network` to `handle_changes`, even if there are none, and then each change.
/// It fails only if no relay answers at the start. `handle_roster` gets the leased relays before that, and
/// after each renewal interval.
pub async fn follow_channels(
    network: &Network,
    mut handle_roster: impl FnMut(&[Advertisement]),
    mut handle_changes: impl FnMut(Vec<ChannelChange>),
) -> Result<Infallible, DeliveryError> {
    let tracker = Tracker::new(network)?;
    let follow = async {
        tracker.load_catalog().await?;
        handle_roster(tracker.get_roster().relays());
        handle_changes(tracker.take_changes());
        let report_changes = async {
            loop {
                sleep(UPDATE_INTERVAL).await;
                let changes = tracker.take_changes();
                if !changes.is_empty() {
                    handle_changes(changes);
                }
            }
        };
        let renew_roster = async {
            loop {
                let due_at = get_instant() + network.lease.get_renewal_interval();
                loop {
                    sleep(MIN_SURVEY_INTERVAL.min(due_at - get_instant())).await;
                    if get_instant() >= due_at || tracker.has_clock_jumped() {
                        break;
                    }
                }
                match tracker.load_roster().await {
                    Ok(()) => handle_roster(tracker.get_roster().relays()),
                    Err(error) => tracing::warn!("cannot renew the roster: {error}"),
                }
            }
        };
        let (never, ..) = join4(
            tracker.run_periodic_surveys(),
            tracker.run_urgent_surveys(),
            report_changes,
            renew_roster,
        )
        .await;
        Ok(never)
    };
    tracker.run_with_sources(follow).await
}

/// No borrow of a cell spans an `await`.
struct Tracker<'a> {
    network: &'a Network,
    catalog: RefCell<Catalog>,
    roster: RefCell<Rc<Roster>>,
    /// The relays that are no source now, in the order in which they become one.
    candidates: RefCell<VecDeque<Contact>>,
    source_addresses: RefCell<BTreeSet<Arc<str>>>,
    /// The relays that have been a source, and when their whole list was last copied.
    outcomes: RefCell<BTreeMap<Arc<str>, Option<Instant>>>,
    has_busy_source: Cell<bool>,
    /// What [`ChannelChange::Sources`] last reported.
    has_sufficient_sources: Cell<bool>,
    /// This machine's clocks at the last measurement, and the relays' Unix time in milliseconds then.
    time_reference: Cell<(Now, u64)>,
    rng: RefCell<fastrand::Rng>,
}

impl<'a> Tracker<'a> {
    fn new(network: &'a Network) -> std::io::Result<Self> {
        let (bootstrap, now) = (network.bootstrap.iter().cloned(), SystemClock.now());
        Ok(Self {
            network,
            catalog: Catalog::new(network.id()).into(),
            roster: RefCell::default(),
            candidates: RefCell::new(bootstrap.filter(|it| Transport::Tls.can_dial(it)).collect()),
            source_addresses: RefCell::default(),
            outcomes: RefCell::default(),
            has_busy_source: Cell::new(false),
            has_sufficient_sources: Cell::new(true),
            time_reference: Cell::new((now, now.unix_ms)),
            rng: fastrand::Rng::with_seed(generate_short_seed()?).into(),
        })
    }

    fn get_unix_ms(&self) -> u64 {
        let (measured_at, unix_ms) = self.time_reference.get();
        unix_ms + (get_instant() - measured_at.instant).as_millis() as u64
    }

    /// Returns whether the wall clock has jumped since the relays' time was measured. After a step the monotonic
    /// clock is right, and after a suspend it is not.
    fn has_clock_jumped(&self) -> bool {
        let ((measured_at, _), now) = (self.time_reference.get(), SystemClock.now());
        let expected_ms =
            measured_at.unix_ms + (now.instant - measured_at.instant).as_millis() as u64;
        u128::from(now.unix_ms.abs_diff(expected_ms)) > MIN_SURVEY_INTERVAL.as_millis()
    }

    fn get_roster(&self) -> Rc<Roster> {
        self.roster.borrow().clone()
    }

    fn take_changes(&self) -> Vec<ChannelChange> {
        let mut changes =
            (self.catalog.borrow_mut()).take_changes(&self.get_roster(), self.get_unix_ms());
        let (now, outcomes) = (get_instant(), self.outcomes.borrow());
        let current = (outcomes.values().flatten()).filter(|&&it| now - it < START_TIMEOUT);
        let are_sufficient = self.is_source_majority(current.count());
        if self.has_sufficient_sources.replace(are_sufficient) != are_sufficient {
            changes.push(ChannelChange::Sources { are_sufficient });
        }
        changes
    }

    fn is_source_majority(&self, source_count: usize) -> bool {
        source_count * 2 > self.get_roster().relays().len().min(SOURCE_COUNT)
    }

    async fn run_with_sources<T>(&self, future: impl Future<Output = T>) -> T {
        let sources = join_all((1..=SOURCE_COUNT as u32).map(|number| self.run_source(number)));
        match select(pin!(future), sources).await {
            Either::Left((output, _)) => output,
            Either::Right((never, _)) => match never[0] {},
        }
    }

    /// Follows one relay after another. `number` staggers their rotation.
    async fn run_source(&self, number: u32) -> Infallible {
        let mut rng = self.rng.borrow_mut().fork();
        let mut rotation_at = get_instant() + SOURCE_ROTATION_INTERVAL * number;
        loop {
            if let Some(contact) = self.take_candidate() {
                let mut source = Source::connect(contact.clone());
                let get_unix_ms = || self.get_unix_ms();
                while (source
                    .copy_changes(&self.catalog, get_unix_ms, &mut rng)
                    .await)
                    .is_some()
                {
                    (self.outcomes.borrow_mut())
                        .insert(contact.address.clone(), Some(get_instant()));
                    if get_instant() >= rotation_at {
                        rotation_at =
                            get_instant() + SOURCE_ROTATION_INTERVAL * SOURCE_COUNT as u32;
                        break;
                    }
                    sleep(CHANGE_POLL_INTERVAL).await;
                }
                (self.outcomes.borrow_mut().entry(contact.address.clone())).or_default();
                (self.has_busy_source).set(self.has_busy_source.get() || source.is_busy());
                self.source_addresses.borrow_mut().remove(&contact.address);
                self.candidates.borrow_mut().push_back(contact);
            }
            sleep(SOURCE_RETRY_DELAY).await;
        }
    }

    fn take_candidate(&self) -> Option<Contact> {
        let mut candidates = self.candidates.borrow_mut();
        let mut addresses = self.source_addresses.borrow_mut();
        std::iter::from_fn(|| candidates.pop_front())
            .find(|contact| addresses.insert(contact.address.clone()))
    }

    /// Loads the roster and the listed channels, and surveys them. Returns whether most sources are complete.
    async fn load_catalog(&self) -> Result<bool, DeliveryError> {
        self.load_roster().await?;
        let roster = self.get_roster();
        let count_complete = || self.outcomes.borrow().values().flatten().count();
        let is_tried = |relay: &Advertisement| self.outcomes.borrow().contains_key(&relay.address);
        let (mut channel_count, mut grown_at) = (0, get_instant());
        while count_complete() < SOURCE_COUNT
            && !(count_complete() > 0 && roster.relays().iter().all(is_tried))
            && get_instant() - grown_at < START_TIMEOUT
        {
            sleep(START_POLL_INTERVAL).await;
            let count = self.catalog.borrow().len();
            if count > std::mem::replace(&mut channel_count, count) {
                grown_at = get_instant();
            }
        }
        if count_complete() == 0 {
            return Err(match self.has_busy_source.get() {
                true => DeliveryError::Busy,
                false => DeliveryError::Unsynchronized,
            });
        }
        let is_confirmed = self.is_source_majority(count_complete());
        let targets = self
            .catalog
            .borrow_mut()
            .take_urgent_targets(self.get_unix_ms());
        self.survey_channels(&targets).await;
        Ok(is_confirmed)
    }

    /// Surveys the channels whose profile has just changed until their heads confirm it, or the wait times out.
    async fn wait_for_profiles(&self) {
        let list_awaiting = || (self.catalog.borrow()).list_awaiting_profile(self.get_unix_ms());
        let deadline = get_instant() + Duration::from_secs(PROFILE_WAIT_SECONDS);
        let mut channels = list_awaiting();
        while !channels.is_empty() && get_instant() < deadline {
            sleep(UPDATE_INTERVAL).await;
            let targets = self.catalog.borrow().create_targets(channels.clone());
            self.survey_channels(&targets).await;
            channels = &channels & &list_awaiting();
        }
    }

    async fn load_roster(&self) -> Result<(), DeliveryError> {
        // The bootstrap relays of a long-running directory may all have left.
        let mut network = self.network.clone();
        if !self.get_roster().relays().is_empty() {
            let known = self.candidates.borrow().clone().into_iter();
            (network.bootstrap).splice(..0, known.take(MAX_CONTACT_COUNT));
        }
        let time_query = async {
            let unix_ms = query_network_time(&network, ChannelId(network.id().0)).await;
            if let Ok(Some(unix_ms)) = unix_ms {
                self.time_reference.set((SystemClock.now(), unix_ms));
            }
        };
        let relays = join(query_leased_relays(&network), time_query).await.0?;
        let mut contacts = Vec::from_iter(relays.iter().map(|relay| Contact::from_relay(relay)));
        self.rng.borrow_mut().shuffle(&mut contacts);
        self.candidates.replace(contacts.into());
        self.roster.replace(Rc::new(Roster::new(relays)));
        Ok(())
    }

    async fn run_periodic_surveys(&self) -> Infallible {
        let mut next_survey_at = get_instant() + MIN_SURVEY_INTERVAL;
        loop {
            sleep(next_survey_at - get_instant()).await;
            let started_at = get_instant();
            let targets = self.catalog.borrow().list_targets();
            self.survey_channels(&targets).await;
            let interval = 2 * (get_instant() - started_at);
            next_survey_at = started_at + interval.clamp(MIN_SURVEY_INTERVAL, MAX_SURVEY_INTERVAL);
        }
    }

    async fn run_urgent_surveys(&self) -> Infallible {
        loop {
            let targets = self
                .catalog
                .borrow_mut()
                .take_urgent_targets(self.get_unix_ms());
            self.survey_channels(&targets).await;
            sleep(UPDATE_INTERVAL).await;
        }
    }

    async fn survey_channels(&self, targets: &[SurveyTarget]) {
        if targets.is_empty() {
            return;
        }
        let handle_report = |channel, report| {
            (self.catalog.borrow_mut()).insert_report(channel, report, self.get_unix_ms())
        };
        let roster = self.get_roster();
        let results = roster.survey_channels(targets, handle_report).await;
        let mut catalog = self.catalog.borrow_mut();
        for (target, result) in targets.iter().zip(results) {
            catalog.insert_result(target.channel, result);
        }
    }
}

fn get_instant() -> Instant {
    SystemClock.now().instant
}
