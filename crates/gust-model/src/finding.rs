//! What the oracle can find.

use std::collections::BTreeMap;

/// A kind of violation. `docs/model-test.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the manual defines the variants")]
pub enum Class {
    Panic,
    WrongBytes,
    WrongOrder,
    BrokenChain,
    UndeclaredSkip,
    FalseEnd,
    FalseLive,
    FalseCompromise,
    FalseRaid,
    FalseSave,
    LostSegment,
    LateCopies,
    EarlyDeletion,
    UnspreadExit,
    LateRegistration,
    RevokedVideo,
    LosingBranch,
    HonestFork,
    FetchOmitsSavedVideo,
    FetchDeniesSavedVideo,
    FetchReturnsOldShow,
    ViewerOmitsSavedVideo,
    ViewerDeniesSavedVideo,
    ViewerSkipsAvailableVideo,
    ViewerSkipsPendingVideo,
    RewindEndsEarly,
    ShowsOmitsRegisteredShow,
    FalseOffline,
    FalseOfflineReason,
    FalseAbandonment,
    UnreportedSegment,
    CommandTimeout,
    FetchFailsAfterRecovery,
    ShowsFailsAfterRecovery,
    StatusFailsAfterRecovery,
    ViewerFailsAfterRecovery,
    PublisherFailsAfterRecovery,
}

/// Whether the product has violations of a class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// It has none.
    Holds,
    /// A known issue in under 2% of the seeds, which those of the test suite may miss.
    Rare,
    /// A known issue, which so many of those seeds show that no change of timing hides it.
    Frequent,
}

/// A wrong or missing answer that the design accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the manual defines the variants")]
pub enum Limit {
    ColludersSpanPartition,
    RanksChangeInPartition,
    NoHonestContact,
    RevocationBeyondPartition,
    PublisherInMinority,
    UnregisteredShow,
    KilledPublisherReturns,
    UnrevokedStolenKey,
    ForkAcrossPartition,
    UnprotectedLoss,
}

/// One violation.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Its kind.
    pub class: Class,
    /// The accepted limit that explains it, if any.
    pub limit: Option<Limit>,
    /// Who saw what.
    pub description: String,
}

/// What a report counts seeds by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// A violation that no limit explains.
    Violation(Class),
    /// One that this limit explains.
    Limit(Limit),
}

/// A kind of read whose availability is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Metric {
    ClosedShowFetch,
    ClosedDefaultFetch,
    OpenShowFetch,
    OpenDefaultFetch,
    Shows,
    Status,
}

/// What the oracle says about one seed.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// In no particular order.
    pub violations: Vec<Violation>,
    /// Whether each measured read succeeded.
    pub(crate) samples: Vec<(Metric, bool)>,
    /// How often each situation arose. A check whose situation never arises proves nothing.
    pub(crate) coverage: BTreeMap<&'static str, u64>,
}

impl Class {
    /// The classes of [`Expectation::Frequent`]. Remove one from this list or the next once it is fixed.
    pub const FREQUENT: &[Self] = &[];
    /// The classes of [`Expectation::Rare`].
    pub const RARE: &[Self] = &[Self::ViewerFailsAfterRecovery];

    /// Returns whether the product has such violations.
    pub fn get_expectation(self) -> Expectation {
        if Self::FREQUENT.contains(&self) {
            Expectation::Frequent
        } else if Self::RARE.contains(&self) {
            Expectation::Rare
        } else {
            Expectation::Holds
        }
    }
}

impl Limit {
    /// Returns the share of the seeds with faults in which it may occur. A higher one shows a regression that it excuses.
    pub fn get_max_seed_share(self) -> f64 {
        match self {
            Self::UnrevokedStolenKey => 0.06,
            Self::UnregisteredShow => 0.04,
            Self::RevocationBeyondPartition | Self::ForkAcrossPartition => 0.015,
            _ => 0.01,
        }
    }
}

impl Violation {
    /// Returns its limit, or else its class.
    pub fn to_finding(&self) -> Finding {
        self.limit
            .map_or(Finding::Violation(self.class), Finding::Limit)
    }
}

impl Metric {
    /// Returns the share of failures that the target allows.
    pub fn get_max_failure_share(self) -> f64 {
        match self {
            Self::ClosedShowFetch | Self::OpenShowFetch => 0.001,
            Self::ClosedDefaultFetch | Self::OpenDefaultFetch | Self::Shows | Self::Status => 0.01,
        }
    }
}

impl Verdict {
    pub(crate) fn from_panic() -> Self {
        let mut verdict = Self::default();
        verdict.add_violation(Class::Panic, None, "see the message above".into());
        verdict
    }

    pub(crate) fn add_violation(
        &mut self,
        class: Class,
        limit: Option<Limit>,
        description: String,
    ) {
        self.violations.push(Violation {
            class,
            limit,
            description,
        });
    }

    pub(crate) fn add_coverage(&mut self, situation: &'static str, count: impl TryInto<u64>) {
        *self.coverage.entry(situation).or_default() += count.try_into().unwrap_or(0);
    }
}
