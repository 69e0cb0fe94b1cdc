//! The live channels in the order of the front page, and searches in them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use gust_log::ChannelId;
use gust_net::client::LiveChannel;
use icu_normalizer::DecomposingNormalizerBorrowed;

/// Categories that a page offers.
const MAX_CATEGORY_COUNT: usize = 24;
/// Characters at the end of an ID that a page shows beside a name.
const SHORT_ID_LENGTH: usize = 8;

/// The position of a channel in the index: the largest audience first.
pub type Cursor = (Reverse<u64>, ChannelId);

pub struct Entry {
    pub live: LiveChannel,
    /// The name, title and category. This and the next two are in lower case.
    search_text: String,
    id: String,
    category: String,
}

/// An immutable view of the live channels.
#[derive(Default)]
pub struct Index {
    /// The channels of which it is unknown whether they are live, each with its entry if it was.
    pub unknown: HashMap<ChannelId, Option<Arc<Entry>>>,
    /// So few relays name their channels that new shows may be missing.
    pub lacks_sources: bool,
    entries: HashMap<ChannelId, Arc<Entry>>,
    order: Vec<(Cursor, Arc<Entry>)>,
    categories: Vec<Category>,
}

/// The channels whose categories differ only in letter case.
#[derive(Clone, serde::Serialize)]
pub struct Category {
    /// As its largest channel spells it.
    name: String,
    channel_count: usize,
    viewer_count: u64,
}

/// Empty fields match every channel.
#[derive(Default)]
pub struct Filter {
    words: Vec<String>,
    category: String,
    language: String,
}

pub struct Page<'a> {
    pub entries: Vec<&'a Entry>,
    /// The last entry's cursor, if more follow.
    pub next: Option<Cursor>,
    /// The matches on all pages.
    pub total_count: usize,
}

impl Entry {
    pub fn new(live: LiveChannel) -> Self {
        let texts = [live.name(), live.title(), live.category()];
        Self {
            search_text: fold_text(&Vec::from_iter(texts.into_iter().flatten()).join("\n")),
            id: live.channel().to_string().to_lowercase(),
            category: live.category().unwrap_or_default().to_lowercase(),
            live,
        }
    }
}

impl Filter {
    /// A match has every word of `text`, and the `language` or a variant of it.
    pub fn new(text: &str, category: &str, language: &str) -> Self {
        Self {
            words: text.split_whitespace().map(fold_text).collect(),
            category: category.trim().to_lowercase(),
            language: language.trim().to_lowercase(),
        }
    }

    fn is_match(&self, entry: &Entry) -> bool {
        let has_language = || {
            let rest = entry.live.language()?.strip_prefix(&self.language)?;
            (rest.is_empty() || rest.starts_with('-')).then_some(())
        };
        (self.category.is_empty() || self.category == entry.category)
            && (self.language.is_empty() || has_language().is_some())
            && (self.words.iter())
                .all(|word| entry.search_text.contains(word) || is_id_suffix(word, &entry.id))
    }
}

/// Returns `text` in lower case, without accents or compatibility forms.
fn fold_text(text: &str) -> String {
    let decomposed = DecomposingNormalizerBorrowed::new_nfkd().normalize(text);
    (decomposed.to_lowercase()).replace(|character| matches!(character, '\u{300}'..='\u{36f}'), "")
}

/// A page writes an ellipsis before the suffix. A shorter word would match the random characters of many IDs.
fn is_id_suffix(word: &str, id: &str) -> bool {
    let suffix = word.trim_start_matches('.');
    suffix.len() >= SHORT_ID_LENGTH && id.ends_with(suffix)
}

impl Index {
    pub fn new(entries: HashMap<ChannelId, Arc<Entry>>) -> Self {
        let mut order = Vec::from_iter(entries.iter().map(|(&channel, entry)| {
            let viewer_count = entry.live.viewer_count().unwrap_or(0);
            ((Reverse(viewer_count), channel), entry.clone())
        }));
        order.sort_unstable_by_key(|(cursor, _)| *cursor);
        let mut categories = HashMap::<&str, Category>::new();
        for ((Reverse(viewer_count), _), entry) in &order {
            if let Some(name) = entry.live.category() {
                let category = categories
                    .entry(&entry.category)
                    .or_insert_with(|| Category {
                        name: name.into(),
                        channel_count: 0,
                        viewer_count: 0,
                    });
                category.channel_count += 1;
                category.viewer_count += viewer_count;
            }
        }
        let mut categories = Vec::from_iter(categories.into_values());
        categories.sort_unstable_by(|left, right| {
            let sizes = |category: &Category| (category.viewer_count, category.channel_count);
            (sizes(right).cmp(&sizes(left))).then_with(|| left.name.cmp(&right.name))
        });
        categories.truncate(MAX_CATEGORY_COUNT);
        Self {
            entries,
            order,
            categories,
            ..Self::default()
        }
    }

    pub fn entries(&self) -> &HashMap<ChannelId, Arc<Entry>> {
        &self.entries
    }

    /// Returns the categories with the most viewers.
    pub fn categories(&self) -> &[Category] {
        &self.categories
    }

    /// Returns the first `limit` matches that follow `after`.
    pub fn find_page(&self, filter: &Filter, after: Option<Cursor>, limit: usize) -> Page<'_> {
        let matches = (self.order.iter()).filter(|(_, entry)| filter.is_match(entry));
        let matches = Vec::from_iter(matches);
        let rest = &matches[matches.partition_point(|(cursor, _)| Some(*cursor) <= after)..];
        let page = &rest[..limit.min(rest.len())];
        Page {
            entries: page.iter().map(|(_, entry)| &**entry).collect(),
            next: (page.last().filter(|_| rest.len() > limit)).map(|(cursor, _)| *cursor),
            total_count: matches.len(),
        }
    }
}
