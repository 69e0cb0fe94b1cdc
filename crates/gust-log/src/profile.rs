//! A channel's name and title: the streamer's own claim, shown beside its identity.

use serde::{Deserialize, Serialize};

use crate::{AttributeValue, ChannelAttribute};

/// Longest name, in characters.
pub const MAX_NAME_LENGTH: usize = 64;
/// Longest title, in characters.
pub const MAX_TITLE_LENGTH: usize = 140;
/// The attribute kinds that hold a profile. Within a kind the newer key wins, so an older key takes the next kind.
pub const PROFILE_KINDS: std::ops::Range<u8> = 0..4;

/// A name and a title, each one line of text. Either may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(String, String)", into = "(String, String)")]
pub struct ChannelProfile {
    name: String,
    title: String,
}

/// Why text cannot be a name, a title, a category or a language.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages document the variants")]
pub enum ProfileError {
    #[error("the {field} has {length} characters; the limit is {max_length}")]
    TooLong {
        field: &'static str,
        length: usize,
        max_length: usize,
    },
    #[error(
        "the {field} contains the control character {character:?}; it must be one line of text"
    )]
    ControlCharacter {
        field: &'static str,
        character: char,
    },
    #[error("the language must be a tag such as en or pt-BR")]
    InvalidLanguage,
}

impl AttributeValue for ChannelProfile {
    type Record = ChannelAttribute;
    const KIND: u8 = 0;
}

impl ChannelProfile {
    /// Checks and trims `name` and `title`.
    pub fn new(name: &str, title: &str) -> Result<Self, ProfileError> {
        Ok(Self {
            name: check_text("name", name, MAX_NAME_LENGTH)?,
            title: check_text("title", title, MAX_TITLE_LENGTH)?,
        })
    }

    /// Returns the name, unless it is empty. Anyone can claim any name.
    pub fn name(&self) -> Option<&str> {
        Some(&*self.name).filter(|name| !name.is_empty())
    }

    /// Returns the title, unless it is empty.
    pub fn title(&self) -> Option<&str> {
        Some(&*self.title).filter(|title| !title.is_empty())
    }
}

impl TryFrom<(String, String)> for ChannelProfile {
    type Error = ProfileError;

    fn try_from((name, title): (String, String)) -> Result<Self, ProfileError> {
        Self::new(&name, &title)
    }
}

impl From<ChannelProfile> for (String, String) {
    fn from(profile: ChannelProfile) -> Self {
        (profile.name, profile.title)
    }
}

/// Rejects what could drive a terminal, start a new line, or reorder the text around it.
pub(crate) fn check_text(
    field: &'static str,
    text: &str,
    max_length: usize,
) -> Result<String, ProfileError> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let is_control = |character: &char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    match (text.chars().find(is_control), text.chars().count()) {
        (Some(character), _) => Err(ProfileError::ControlCharacter { field, character }),
        (_, length) if length > max_length => Err(ProfileError::TooLong {
            field,
            length,
            max_length,
        }),
        _ => Ok(text.into()),
    }
}
