//! Records that admit relays and channels to a network.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::rejection::ensure;
use crate::{
    AddedFields, ChannelId, Field, PublicKey, Record, Rejection, RelayId, SecretKey, Signed,
};

/// Longest failure-domain name, in bytes.
const MAX_DOMAIN_LENGTH: usize = 64;
/// Longest address or URL, in bytes: a DNS name of 253 bytes with scheme, port and a short path.
pub const MAX_ADDRESS_LENGTH: usize = 320;

/// Returns whether `address` fits the length limit and is printable ASCII without spaces or `@`,
/// which separates a relay ID from its address.
pub fn is_valid_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_LENGTH
        && address
            .bytes()
            .all(|byte| byte.is_ascii_graphic() && byte != b'@')
}

/// Admits a relay and fixes its failure domain. Signed by an authority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayCertificate {
    /// The signer.
    pub authority: PublicKey,
    /// The relay.
    pub relay: RelayId,
    /// The failure domain, usually one per operator.
    pub domain: Arc<str>,
    /// Capacity in Mbit/s. Ranking caps it at [`crate::MAX_RANK_WEIGHT_MBIT`].
    pub weight_mbit: u32,
    /// Chosen at random by the authority and kept across renewals, so that an operator cannot
    /// choose the relay's ranks.
    pub rank_salt: u64,
    /// Expiry in Unix seconds.
    pub expires_at_seconds: u64,
}

/// A relay's addresses. Signed by the relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAdvertisement {
    /// The relay's certificate.
    pub certificate: Signed<RelayCertificate>,
    /// Issue time in Unix milliseconds, forced above the relay's previous serial.
    pub serial: u64,
    /// `host:port` of the TLS listener.
    pub address: Arc<str>,
    /// The URL of the WebSocket listener, if there is one.
    pub browser_url: Option<Arc<str>>,
}

/// A roster entry.
pub type Advertisement = Signed<RelayAdvertisement>;

/// Admits a channel. Signed by an authority, and never expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelGrant {
    /// The signer.
    pub authority: PublicKey,
    /// The channel.
    pub channel: ChannelId,
}

/// One entry of the deny list. Signed by an authority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Denial {
    /// The signer.
    pub authority: PublicKey,
    /// The key of the relay or channel.
    pub subject: PublicKey,
    /// Issue time in Unix milliseconds. The highest serial decides.
    pub serial: u64,
    /// `false` lifts an earlier denial.
    pub is_denied: bool,
}

impl Record for RelayCertificate {
    const DOMAIN_TAG: &'static str = "gust/relay-certificate";
}

impl Record for RelayAdvertisement {
    const DOMAIN_TAG: &'static str = "gust/relay-advertisement";
}

impl Record for ChannelGrant {
    const DOMAIN_TAG: &'static str = "gust/channel-grant";
}

impl Record for Denial {
    const DOMAIN_TAG: &'static str = "gust/denial";
}

impl<T> Signed<T> {
    pub(crate) fn verify_authority(
        &self,
        signer: PublicKey,
        authorities: &[PublicKey],
    ) -> Result<(), Rejection> {
        ensure(authorities.contains(&signer), Rejection::UnknownAuthority)?;
        self.verify_signature(signer)
    }
}

/// Issue time in Unix milliseconds, so that a new authority's grant replaces an old one's.
#[derive(Serialize, Deserialize)]
struct GrantSerial(u64);

impl Field for GrantSerial {
    type Record = ChannelGrant;
    const NUMBER: u8 = 1;
}

impl ChannelGrant {
    /// Signs the grant that admits `channel`, and replaces those with a lower `serial`.
    pub fn sign(authority: &SecretKey, channel: ChannelId, serial: u64) -> Signed<Self> {
        let grant = Self {
            authority: authority.public_key(),
            channel,
        };
        let fields = AddedFields::default().with_field(&GrantSerial(serial));
        Signed::sign_with_fields(grant, fields, authority)
    }
}

impl Signed<ChannelGrant> {
    /// Returns the serial, which is 1 if the grant has none.
    pub fn serial(&self) -> u64 {
        let serial = self.get_field::<GrantSerial>().ok().flatten();
        serial.map_or(1, |serial| serial.0)
    }
}

/// What a relay runs. It is the relay's own claim, for operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoftwareVersion {
    /// Major, minor and patch numbers.
    pub numbers: [u16; 3],
}

impl Field for SoftwareVersion {
    type Record = RelayAdvertisement;
    const NUMBER: u8 = 1;
}

impl SoftwareVersion {
    /// The version of this build.
    pub const CURRENT: Self = {
        const fn parse_number(text: &str) -> u16 {
            match u16::from_str_radix(text, 10) {
                Ok(number) => number,
                Err(_) => panic!("a version number exceeds 65535"),
            }
        }
        Self {
            numbers: [
                parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
                parse_number(env!("CARGO_PKG_VERSION_MINOR")),
                parse_number(env!("CARGO_PKG_VERSION_PATCH")),
            ],
        }
    };
}

impl fmt::Display for SoftwareVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.numbers;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// The x coordinate of the P-256 key in a relay's WebTransport certificates, whose y is even. The key and the
/// date determine each certificate, and so its hash. See `journal/webtransport.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebTransportKey(pub [u8; 32]);

impl Field for WebTransportKey {
    type Record = RelayAdvertisement;
    const NUMBER: u8 = 3;
}

/// What a relay offers less of than its certificate allows. It can only lower the relay's ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdvertisedLimits {
    /// The capacity that the relay can sustain, in Mbit/s.
    pub capacity_mbit: u32,
    /// Whether it saves video.
    pub has_storage: bool,
}

impl Field for AdvertisedLimits {
    type Record = RelayAdvertisement;
    const NUMBER: u8 = 4;
}

/// Issue time in Unix milliseconds, so that a corrected failure domain replaces the earlier one.
#[derive(Serialize, Deserialize)]
struct CertificateSerial(u64);

impl Field for CertificateSerial {
    type Record = RelayCertificate;
    const NUMBER: u8 = 1;
}

impl RelayCertificate {
    /// Signs the certificate. Its domain replaces that of the relay's certificates with a lower `serial`.
    pub fn sign(self, authority: &SecretKey, serial: u64) -> Signed<Self> {
        let fields = AddedFields::default().with_field(&CertificateSerial(serial));
        Signed::sign_with_fields(self, fields, authority)
    }

    /// Returns whether the certificate has expired at `unix_ms`.
    pub fn is_expired(&self, unix_ms: u64) -> bool {
        unix_ms / 1000 > self.expires_at_seconds
    }
}

impl Signed<RelayCertificate> {
    /// Returns whether the authority of `other`, a certificate of the same relay, has since moved that
    /// relay to this one's domain.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.domain != other.domain
            && self.authority == other.authority
            && self.serial() > other.serial()
    }

    /// Returns the issue time in Unix milliseconds. Certificates of 0.5.0 have none.
    pub fn serial(&self) -> Option<u64> {
        Some(self.get_field::<CertificateSerial>().ok()??.0)
    }

    /// Checks the field limits and the signature of one of `authorities`, but not expiry.
    pub fn verify(&self, authorities: &[PublicKey]) -> Result<(), Rejection> {
        ensure(
            (1..=MAX_DOMAIN_LENGTH).contains(&self.domain.len()),
            Rejection::Malformed("the domain name is empty or longer than 64 bytes"),
        )?;
        self.verify_authority(self.authority, authorities)
    }
}

impl RelayAdvertisement {
    /// Returns whether this entry replaces `other`, of the same relay. The relay's own serial cannot
    /// bring back a superseded domain.
    pub fn replaces(&self, other: &Self) -> bool {
        self.certificate.supersedes(&other.certificate)
            || self.serial > other.serial && !other.certificate.supersedes(&self.certificate)
    }

    /// Returns the relay's ID.
    pub fn id(&self) -> RelayId {
        self.certificate.relay
    }

    /// Returns the certified failure domain.
    pub fn domain(&self) -> &Arc<str> {
        &self.certificate.domain
    }
}

impl Advertisement {
    /// Returns the version that the relay runs. A relay of 0.4.0 or earlier states none.
    pub fn software_version(&self) -> Option<SoftwareVersion> {
        self.get_field().ok().flatten()
    }

    /// Returns the key with which the relay accepts WebTransport sessions at `address`, over UDP.
    pub fn webtransport_key(&self) -> Option<WebTransportKey> {
        self.get_field().ok().flatten()
    }

    /// Returns the certified weight, or the lower capacity that the relay advertises.
    pub fn weight_mbit(&self) -> u32 {
        let capacity_mbit = self
            .get_limits()
            .map_or(u32::MAX, |limits| limits.capacity_mbit);
        self.certificate.weight_mbit.min(capacity_mbit.max(1))
    }

    /// Returns whether the relay saves video.
    pub fn has_storage(&self) -> bool {
        self.get_limits().is_none_or(|limits| limits.has_storage)
    }

    fn get_limits(&self) -> Option<AdvertisedLimits> {
        self.get_field().ok().flatten()
    }

    /// Checks the field limits, the certificate and the relay's signature, but not expiry.
    pub fn verify(&self, authorities: &[PublicKey]) -> Result<(), Rejection> {
        let mut addresses = self.browser_url.iter().chain([&self.address]);
        ensure(
            addresses.all(|address| is_valid_address(address)),
            Rejection::Malformed("an address is too long or has an invalid character"),
        )?;
        self.certificate.verify(authorities)?;
        self.verify_signature(self.id())
    }
}
