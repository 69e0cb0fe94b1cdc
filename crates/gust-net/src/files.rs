//! Versioned TOML files: keys, certificates and the network description.
//!
//! Each file starts with its `format` and `version`, so a file of the wrong kind is reported by
//! name. Writes are atomic and durable. Errors never quote a line, which could hold a key.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use gust_log::{RelayCertificate, SecretKey, Signed};
use gust_wire::{NETWORK_FILE_VERSION, Network};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use gust_platform::generate_seed;

/// A type that is stored as a versioned TOML file.
pub trait TomlFile: Serialize + DeserializeOwned {
    /// The value of the `format` key.
    const FORMAT: &'static str;
    /// The value of the `version` key.
    const VERSION: u32 = 1;
    /// Whether the file is readable by its owner only.
    const IS_SECRET: bool = false;
    /// Largest file that is read. A network file that lists 6,000 relays takes 600 KB.
    const MAX_LENGTH: u64 = 4 << 20;

    /// Reads the file at `path`.
    fn read_file(path: &Path) -> Result<Self, FileError> {
        read_text(path, Self::MAX_LENGTH)
            .and_then(|text| Self::parse_text(&text))
            .map_err(|kind| FileError::new::<Self>("read", path, kind))
    }

    /// Writes the file at `path`, replacing any that exists.
    fn write_file(&self, path: &Path) -> Result<(), FileError> {
        write_toml(self, path, Overwrite::Allow)
    }

    /// Writes the file at `path`, which must not exist.
    fn create_file(&self, path: &Path) -> Result<(), FileError> {
        write_toml(self, path, Overwrite::Refuse)
    }

    /// Returns the content of a file.
    fn encode_text(&self) -> io::Result<String> {
        let body = toml::to_string_pretty(self).map_err(io::Error::other)?;
        let (format, version) = (Self::FORMAT, Self::VERSION);
        Ok(format!(
            "format = \"{format}\"\nversion = {version}\n{body}"
        ))
    }

    /// Parses the content of a file.
    fn parse_text(text: &str) -> Result<Self, FileErrorKind> {
        let mut table: toml::Table = text.parse().map_err(|error: toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = 1 + text
                .bytes()
                .take(offset)
                .filter(|&byte| byte == b'\n')
                .count();
            let message = error.message();
            // This span is the name of a key or table, and never a value.
            let name = (error.span().filter(|_| message == "duplicate key"))
                .map_or(String::new(), |span| format!(" {:?}", &text[span]));
            FileErrorKind::Invalid(format!("line {line}: {message}{name}"))
        })?;
        let is_expected = |format: &toml::Value| {
            format
                .as_str()
                .is_some_and(|name| name.trim().eq_ignore_ascii_case(Self::FORMAT))
        };
        if let Some(format) = table.remove("format").filter(|format| !is_expected(format)) {
            return Err(FileErrorKind::WrongFormat(format.to_string()));
        }
        if let Some(version) = table
            .remove("version")
            .filter(|version| version.as_integer() != Some(Self::VERSION.into()))
        {
            return Err(FileErrorKind::UnsupportedVersion {
                found: version.to_string(),
                expected: Self::VERSION,
            });
        }
        table
            .try_into()
            .map_err(|error| FileErrorKind::Invalid(error.to_string().trim().replace('\n', " ")))
    }
}

/// A failed file operation.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} the {format} file {}: {kind}", path.display())]
pub struct FileError {
    operation: &'static str,
    format: &'static str,
    path: PathBuf,
    /// The cause.
    pub kind: FileErrorKind,
}

/// The cause of a [`FileError`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum FileErrorKind {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it exceeds {0} bytes")]
    Oversized(u64),
    #[error("it is a {0} file")]
    WrongFormat(String),
    #[error("its version is {found} and this program reads `version = {expected}`")]
    UnsupportedVersion { found: String, expected: u32 },
    #[error("{0}")]
    Invalid(String),
}

impl FileError {
    fn new<T: TomlFile>(operation: &'static str, path: &Path, kind: FileErrorKind) -> Self {
        Self {
            operation,
            format: T::FORMAT,
            path: path.to_owned(),
            kind,
        }
    }

    /// Returns whether the file does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(&self.kind, FileErrorKind::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }
}

/// Whether a write may replace an existing file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overwrite {
    /// Replace it.
    Allow,
    /// Fail with [`io::ErrorKind::AlreadyExists`].
    Refuse,
}

/// Writes `bytes` to `path` with permissions `mode`, atomically and durably, creating its directory.
pub fn write_atomically(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    overwrite: Overwrite,
) -> io::Result<()> {
    write_atomically_with(path, mode, overwrite, |file| file.write_all(bytes))
}

/// Like [`write_atomically`], with the content that `write_content` writes to the new file.
pub fn write_atomically_with(
    path: &Path,
    mode: u32,
    overwrite: Overwrite,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    gust_platform::create_directory(directory, 0o777)?;
    let mut file = tempfile::Builder::new()
        .permissions(gust_platform::convert_mode(mode))
        .tempfile_in(directory)?;
    write_content(file.as_file_mut())?;
    file.as_file().sync_all()?;
    match overwrite {
        Overwrite::Allow => file.persist(&path)?,
        Overwrite::Refuse => file.persist_noclobber(&path)?,
    };
    gust_platform::sync_path(directory)
}

fn read_text(path: &Path, max_length: u64) -> Result<String, FileErrorKind> {
    let text = io::read_to_string(File::open(path)?.take(max_length + 1))?;
    if text.len() as u64 > max_length {
        Err(FileErrorKind::Oversized(max_length))
    } else {
        Ok(text)
    }
}

fn write_toml<T: TomlFile>(value: &T, path: &Path, overwrite: Overwrite) -> Result<(), FileError> {
    let mode = if T::IS_SECRET { 0o600 } else { 0o644 };
    value
        .encode_text()
        .and_then(|text| write_atomically(path, text.as_bytes(), mode, overwrite))
        .map_err(|error| FileError::new::<T>("write", path, error.into()))
}

/// A relay's private key.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayKeyFile {
    /// The key.
    pub secret_key: SecretKey,
}

impl TomlFile for RelayKeyFile {
    const FORMAT: &'static str = "gust-relay-key";
    const IS_SECRET: bool = true;
}

impl TomlFile for gust_log::SessionKey {
    const FORMAT: &'static str = "gust-session-key";
    const IS_SECRET: bool = true;
}

impl TomlFile for Network {
    const FORMAT: &'static str = "gust-network";
    const VERSION: u32 = NETWORK_FILE_VERSION;
}

impl TomlFile for Signed<RelayCertificate> {
    const FORMAT: &'static str = "gust-relay-certificate";
}

/// Generates a key from the operating system's random source.
pub fn generate_secret_key() -> io::Result<SecretKey> {
    generate_seed().map(SecretKey::from_seed)
}
