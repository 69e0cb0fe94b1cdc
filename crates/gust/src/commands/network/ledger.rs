//! The authority's append-only record of what it has issued: one JSON object on each line.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gust_log::{ChannelId, PublicKey, RelayCertificate, RelayId, TierShape};
use serde::{Deserialize, Serialize};

use crate::options::get_unix_ms;

const LEDGER_VERSION: u32 = 1;

/// A relay or a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Relay(RelayId),
    Channel(ChannelId),
}

impl Subject {
    pub fn to_key(self) -> PublicKey {
        match self {
            Self::Relay(relay) => relay.into(),
            Self::Channel(channel) => channel.into(),
        }
    }
}

impl std::str::FromStr for Subject {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match text.contains(':') {
            true => Self::Channel(text.parse()?),
            false => Self::Relay(text.parse()?),
        })
    }
}

impl std::fmt::Display for Subject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Relay(relay) => relay.fmt(formatter),
            Self::Channel(channel) => channel.fmt(formatter),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Certify(RelayCertificate),
    Grant(ChannelId),
    Deny(Subject),
    UndoDenial(Subject),
    ScheduleTiers { unix_seconds: u64, shape: TierShape },
}

#[derive(Serialize, Deserialize)]
struct Entry<A> {
    version: u32,
    time_ms: u64,
    action: A,
}

/// Returns whether `line` is an entry of a ledger.
pub fn is_ledger_line(line: &str) -> bool {
    serde_json::from_str::<Entry<serde::de::IgnoredAny>>(line.trim_start_matches('\u{feff}'))
        .is_ok()
}

/// What is in force after a ledger's entries. Times are in Unix milliseconds.
#[derive(Default)]
pub struct Ledger {
    path: PathBuf,
    certificates: BTreeMap<RelayId, RelayCertificate>,
    certificate_serials: BTreeMap<RelayId, u64>,
    grant_times: BTreeMap<ChannelId, u64>,
    denial_times: BTreeMap<Subject, u64>,
    /// The time of each key's latest lifted denial.
    readmission_times: BTreeMap<PublicKey, u64>,
    /// By the Unix time in seconds at which each takes effect.
    tier_shapes: BTreeMap<u64, TierShape>,
    /// The highest time of each subject's certificates and denials, lifted ones included.
    serials: BTreeMap<Subject, u64>,
}

impl Ledger {
    /// Reads the ledger at `path`. One that does not exist is empty.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut ledger = Self {
            path: path.to_owned(),
            ..Self::default()
        };
        let describe_failure = || format!("cannot read the ledger {}", path.display());
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(ledger),
            result => result.with_context(describe_failure)?,
        };
        for (line, number) in BufReader::new(file).split(b'\n').zip(1..) {
            let result = line
                .map_err(Into::into)
                .and_then(|line| ledger.apply_line(&String::from_utf8_lossy(&line)));
            result.with_context(|| format!("{}, line {number}", describe_failure()))?;
        }
        Ok(ledger)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the file with the time at which `init --replace` compared this ledger with the relays.
    /// The first certificate removes it.
    pub fn get_comparison_marker(&self) -> PathBuf {
        self.path.with_extension("compared")
    }

    pub fn certificates(&self) -> &BTreeMap<RelayId, RelayCertificate> {
        &self.certificates
    }

    pub fn grant_times(&self) -> &BTreeMap<ChannelId, u64> {
        &self.grant_times
    }

    pub fn denial_times(&self) -> &BTreeMap<Subject, u64> {
        &self.denial_times
    }

    pub fn readmission_times(&self) -> &BTreeMap<PublicKey, u64> {
        &self.readmission_times
    }

    pub fn tier_shapes(&self) -> &BTreeMap<u64, TierShape> {
        &self.tier_shapes
    }

    /// Returns a serial above that of each denial and certificate of `subject`, even if the clock went back.
    pub fn compute_next_serial(&self, subject: Subject) -> u64 {
        get_unix_ms().max(self.get_serial(subject).saturating_add(1))
    }

    /// Returns the highest serial among the denials and certificates of `subject`, or 0.
    pub fn get_serial(&self, subject: Subject) -> u64 {
        self.serials.get(&subject).copied().unwrap_or(0)
    }

    /// Returns the serial of the latest certificate of `relay`, or 0.
    pub fn get_certificate_serial(&self, relay: RelayId) -> u64 {
        self.certificate_serials.get(&relay).copied().unwrap_or(0)
    }

    /// Returns whether any entry in force concerns `subject`.
    pub fn contains(&self, subject: Subject) -> bool {
        self.denial_times.contains_key(&subject)
            || match subject {
                Subject::Relay(relay) => self.certificates.contains_key(&relay),
                Subject::Channel(channel) => self.grant_times.contains_key(&channel),
            }
    }

    /// Appends `actions` durably. A failure must not prevent a denial, so it is only a warning.
    pub fn record_actions(&self, actions: impl IntoIterator<Item = Action>) {
        self.record_actions_at(get_unix_ms(), actions);
    }

    /// Like [`Self::record_actions`], for records with the serial `time_ms`.
    pub fn record_actions_at(&self, time_ms: u64, actions: impl IntoIterator<Item = Action>) {
        self.record_entries(actions.into_iter().map(|action| (time_ms, action)));
    }

    /// Like [`Self::record_actions_at`], with a serial for each action.
    pub fn record_entries(&self, entries: impl IntoIterator<Item = (u64, Action)>) {
        if !self.path.exists() {
            let path = self.path.display();
            eprintln!(
                "warning: starting the new ledger {path}; if this key has one elsewhere, pass --ledger FILE"
            );
        }
        if let Err(error) = self.append_entries(entries) {
            let path = self.path.display();
            eprintln!("warning: cannot write the ledger {path}: {error}; pass --ledger FILE");
        }
    }

    pub fn append_entries(
        &self,
        entries: impl IntoIterator<Item = (u64, Action)>,
    ) -> io::Result<()> {
        let (version, mut bytes) = (LEDGER_VERSION, Vec::new());
        // Each entry starts its own line, so one that a crash cut short does not damage the next.
        for (time_ms, action) in entries {
            bytes.push(b'\n');
            serde_json::to_writer(
                &mut bytes,
                &Entry {
                    version,
                    time_ms,
                    action,
                },
            )?;
        }
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        file.lock()?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        File::open(std::path::absolute(&self.path)?.with_file_name(""))?.sync_all()
    }

    fn apply_line(&mut self, line: &str) -> anyhow::Result<()> {
        let line = line.trim_start_matches('\u{feff}').trim_end_matches('\0');
        let Entry {
            version,
            time_ms,
            action,
        } = match serde_json::from_str::<Entry<serde_json::Value>>(line) {
            Err(error) if error.is_eof() => return Ok(()),
            result => result?,
        };
        ensure!(
            version == LEDGER_VERSION,
            "its version is {version} and this program reads version {LEDGER_VERSION}"
        );
        let action = serde_json::from_value(action)?;
        let subject = match &action {
            Action::Deny(subject) | Action::UndoDenial(subject) => Some(*subject),
            Action::Certify(certificate) => Some(Subject::Relay(certificate.relay)),
            Action::Grant(_) | Action::ScheduleTiers { .. } => None,
        };
        if let Some(subject) = subject {
            let serial = self.serials.entry(subject).or_default();
            *serial = time_ms.max(*serial);
        }
        match action {
            Action::Certify(certificate) => {
                self.certificate_serials.insert(certificate.relay, time_ms);
                drop(self.certificates.insert(certificate.relay, certificate))
            }
            Action::Grant(channel) => drop(self.grant_times.insert(channel, time_ms)),
            Action::Deny(subject) => drop(self.denial_times.insert(subject, time_ms)),
            Action::UndoDenial(subject) => {
                // A denial names only a key, so an imported one may be listed as the other kind of subject.
                let key = subject.to_key();
                self.denial_times.remove(&Subject::Relay(key.into()));
                self.denial_times.remove(&Subject::Channel(key.into()));
                self.readmission_times.insert(key, time_ms);
            }
            Action::ScheduleTiers {
                unix_seconds,
                shape,
            } => drop(self.tier_shapes.insert(unix_seconds, shape)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_of_zeros_or_half_a_character_is_skipped() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let ledger = Ledger::open(&path).unwrap();
        ledger.record_actions([Action::Deny(Subject::Relay(RelayId([1; 32])))]);
        let bytes = std::fs::read(&path).unwrap();
        for tail in [&b"\0\0\0"[..], b"\n{\"version\":\"\xc3"] {
            std::fs::write(&path, [&bytes, tail].concat()).unwrap();
            assert_eq!(Ledger::open(&path).unwrap().denial_times.len(), 1);
        }
    }

    #[test]
    fn readmission_of_a_relay_lifts_its_denial_that_was_imported_as_a_channel() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let key = gust_log::fixtures::derive_key("relay", 0).public_key();
        Ledger::open(&path).unwrap().record_actions([
            Action::Deny(Subject::Channel(key.into())),
            Action::UndoDenial(Subject::Relay(key.into())),
        ]);
        assert!(Ledger::open(&path).unwrap().denial_times.is_empty());
    }

    #[test]
    fn write_cut_short_at_any_byte_loses_no_other_entry() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let [first, second, third] = [0, 1, 2].map(|index| {
            ChannelId::from(gust_log::fixtures::derive_key("channel", index).public_key())
        });
        let ledger = Ledger::open(&path).unwrap();
        ledger.record_actions([Action::Grant(first)]);
        let first_length = std::fs::read(&path).unwrap().len();
        ledger.record_actions([Action::Grant(second)]);
        let bytes = std::fs::read(&path).unwrap();
        for length in first_length..bytes.len() {
            std::fs::write(&path, &bytes[..length]).unwrap();
            ledger.record_actions([Action::Grant(third)]);
            let grant_times = Ledger::open(&path).unwrap().grant_times;
            let is_listed =
                [first, second, third].map(|channel| grant_times.contains_key(&channel));
            assert_eq!(is_listed, [true, false, true]);
        }
    }
}
