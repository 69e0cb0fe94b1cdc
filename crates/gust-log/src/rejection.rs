//! Typed reasons for rejecting a record.

/// Why a record or message was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum Rejection {
    #[error("the signature does not verify")]
    BadSignature,
    #[error("the record belongs to another channel")]
    WrongChannel,
    #[error("the record names another delegation")]
    WrongDelegation,
    #[error("the sequence is outside the delegation's range")]
    OutsideDelegation,
    #[error("the payload does not match the signed length and hash")]
    AlteredPayload,
    #[error("the codec init does not match the signed hash")]
    AlteredInit,
    #[error("the record is malformed: {0}")]
    Malformed(&'static str),
    #[error("the message exceeds its size limit")]
    Oversized,
    #[error("the headers do not conflict")]
    NoConflict,
    #[error("the signer is not an authority of this network")]
    UnknownAuthority,
    #[error("the record belongs to another relay")]
    WrongRelay,
    #[error("the channel or relay is not admitted to this network")]
    NotAdmitted,
    #[error("the header does not link to the preceding part")]
    BrokenLink,
    #[error("the position was already delivered")]
    Replayed,
    #[error("the session key is revoked")]
    Revoked,
    #[error("the key or certificate has expired")]
    Expired,
    #[error("the sequence is ahead of the clock")]
    FutureSequence,
    #[error("the record has a field from a later version of Gust; upgrade this program")]
    UnknownField,
    #[error("the session key was delegated for another network")]
    WrongNetwork,
}

impl Rejection {
    /// Returns the stable name used in events and metric labels.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::BadSignature => "bad_signature",
            Self::WrongChannel => "wrong_channel",
            Self::WrongDelegation => "wrong_delegation",
            Self::OutsideDelegation => "outside_delegation",
            Self::AlteredPayload => "altered_payload",
            Self::AlteredInit => "altered_init",
            Self::Malformed(_) => "malformed",
            Self::Oversized => "oversized",
            Self::NoConflict => "no_conflict",
            Self::UnknownAuthority => "unknown_authority",
            Self::WrongRelay => "wrong_relay",
            Self::NotAdmitted => "not_admitted",
            Self::BrokenLink => "broken_link",
            Self::Replayed => "replayed",
            Self::Revoked => "revoked",
            Self::Expired => "expired",
            Self::FutureSequence => "future_sequence",
            Self::UnknownField => "unknown_field",
            Self::WrongNetwork => "wrong_network",
        }
    }

    /// Returns whether no honest peer could have sent the record. The other reasons depend on
    /// the receiver's clock or state, so the sender may only lag.
    pub fn is_misbehaviour(self) -> bool {
        !matches!(
            self,
            Self::NotAdmitted
                | Self::BrokenLink
                | Self::Replayed
                | Self::Revoked
                | Self::Expired
                | Self::FutureSequence
                | Self::UnknownField
        )
    }
}

pub(crate) fn ensure(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}
