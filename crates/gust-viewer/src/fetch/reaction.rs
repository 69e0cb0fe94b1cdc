//! The one table of what each output does about a sequence.

/// Why a sequence has no segment that can be played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingReason {
    /// No registered broadcast has it, and a later one exists.
    NeverPublished,
    /// It follows every registered broadcast, and the newest is closed.
    BeyondHead,
    /// It is older than the relays' retention.
    Expired,
    /// Only a revoked key has, or may have, signed it.
    Revoked,
    /// Only a broadcast that lost a fork has it.
    Superseded,
    /// It has two branches or a compromised key, and nothing of a higher authority decides.
    Forked,
    /// Its publisher gave it up, and enough holders deny it.
    Abandoned,
    /// It was published and is not stated as saved, and enough holders deny it.
    Pending,
    /// It follows all that is known of a broadcast that is not closed, and enough holders deny it.
    Unclosed,
    /// Too few registrars or holders answered to tell.
    Unconfirmed,
    /// Its segment is whole, but too few relays answered to rule out that the exported key is revoked.
    UnconfirmedKey,
    /// It is stated as saved, and no relay supplies it.
    Unreachable,
}

/// What consumes the segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputKind {
    /// A recording of a fixed range.
    Fetch,
    /// A file that follows a live channel.
    File,
    /// A pipe to a player.
    Pipe,
    /// A player or file that starts in the past.
    Rewind,
    /// A player at the live edge.
    Live,
}

/// Who can still change the status of a sequence. The caller chooses the timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitFor {
    /// The publisher, as long as it may be running.
    Publisher,
    /// Relays that are silent, busy or catching up.
    Relays,
}

/// What an output does with a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Outputs the segment.
    Play,
    /// Continues after it. Nothing was lost.
    Skip,
    /// Names it as a gap, and continues.
    Gap,
    /// Fails.
    Exit,
}

/// One cell of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reaction {
    /// If present, `action` applies only after the timeout of this wait.
    pub wait: Option<WaitFor>,
    /// The final reaction.
    pub action: Action,
}

/// Returns what `output` does about a sequence with `defect`, which is `None` for a playable segment.
pub fn select_reaction(defect: Option<MissingReason>, output: OutputKind) -> Reaction {
    use Action::{Exit, Gap, Play, Skip};
    use MissingReason as Reason;
    use OutputKind::{Fetch, Live, Rewind};
    const PUBLISHER: Option<WaitFor> = Some(WaitFor::Publisher);
    const RELAYS: Option<WaitFor> = Some(WaitFor::Relays);

    let (wait, action) = match (defect, output) {
        (None, _) => (None, Play),
        (Some(Reason::NeverPublished), _) => (None, Skip),
        (Some(Reason::BeyondHead), Rewind) => (None, Exit),
        (Some(Reason::BeyondHead), _) => (PUBLISHER, Skip),
        (Some(Reason::Forked), Fetch) => (None, Exit),
        (Some(Reason::Unreachable), Fetch) => (RELAYS, Exit),
        (Some(Reason::UnconfirmedKey), Fetch) => (RELAYS, Play),
        (Some(_), Live) => (None, Gap),
        (Some(Reason::Revoked), Fetch) => (None, Gap),
        (Some(Reason::Pending | Reason::Unclosed | Reason::Revoked), _) => (PUBLISHER, Gap),
        (Some(Reason::Unconfirmed | Reason::UnconfirmedKey | Reason::Unreachable), _) => {
            (RELAYS, Gap)
        }
        (Some(Reason::Expired | Reason::Superseded | Reason::Forked | Reason::Abandoned), _) => {
            (None, Gap)
        }
    };
    Reaction { wait, action }
}

impl MissingReason {
    /// Returns whether more may exist or be known, so that an output with such a sequence exits with code 4.
    pub fn is_uncertain(self) -> bool {
        matches!(
            self,
            Self::Pending | Self::Unclosed | Self::Unconfirmed | Self::UnconfirmedKey
        )
    }

    /// Returns whether the sequence is or may be saved, so that no output without it exits with code 0.
    pub fn is_failure(self) -> bool {
        self.is_uncertain() || select_reaction(Some(self), OutputKind::Fetch).action == Action::Exit
    }
}
