//! Remembers which channels the operator has lately blocked. Their segments may be saved on later ranks,
//! which a client searches only if the earlier ones say so.

use std::collections::BTreeSet;
use std::path::Path;

use gust_log::ChannelId;
use gust_swarm::ChannelPolicy;
use serde::{Deserialize, Serialize};

use gust_net::files::TomlFile;

const FILE_NAME: &str = "channel-history.toml";
/// Lists that were replaced this long ago are dropped at the next change. It exceeds the retention.
const HISTORY_SECONDS: u64 = 4 * 3600;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChannelLists {
    pub allow: Option<BTreeSet<ChannelId>>,
    pub block: BTreeSet<ChannelId>,
}

#[derive(Default, Serialize, Deserialize)]
struct History {
    changed_at_seconds: u64,
    current: ChannelLists,
    /// Blocks each channel that any recent predecessor of `current` did.
    former: ChannelLists,
}

impl TomlFile for History {
    const FORMAT: &'static str = "gust-channel-history";
}

impl ChannelLists {
    fn add_restrictions(&mut self, other: Self) {
        self.block.extend(other.block);
        self.allow = match (self.allow.take(), other.allow) {
            (Some(own), Some(other)) => Some(&own & &other),
            (own, other) => own.or(other),
        };
    }

    fn into_policy(self, former: Option<(u64, Box<ChannelPolicy>)>) -> ChannelPolicy {
        ChannelPolicy {
            allowed: self.allow,
            blocked: self.block,
            former,
        }
    }
}

/// Records that `lists` apply from `unix_seconds` on, and returns their policy. A missing or damaged file is
/// an empty history.
pub(super) fn record_lists(
    data_directory: &Path,
    lists: ChannelLists,
    unix_seconds: u64,
) -> ChannelPolicy {
    let path = data_directory.join(FILE_NAME);
    let mut history = History::read_file(&path).unwrap_or_default();
    if history.current != lists {
        if unix_seconds.saturating_sub(history.changed_at_seconds) > HISTORY_SECONDS {
            history.former = ChannelLists::default();
        }
        let previous = std::mem::replace(&mut history.current, lists);
        history.former.add_restrictions(previous);
        history.changed_at_seconds = unix_seconds;
        if let Err(error) = history.write_file(&path) {
            tracing::warn!("{error}");
        }
    }
    let former = Box::new(history.former.into_policy(None));
    (history.current).into_policy(Some((history.changed_at_seconds, former)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_remembered_across_later_changes_until_they_are_old() {
        let directory = tempfile::TempDir::new().unwrap();
        std::fs::write(directory.path().join(FILE_NAME), "damaged").unwrap();
        let channels = [1, 2, 3].map(|index| {
            ChannelId::from(gust_log::fixtures::derive_key("channel", index).public_key())
        });
        let [first, second, third] = channels;
        // The lists, when they apply, and which channels were blocked before.
        for (allow, block, unix_seconds, expected) in [
            (None, vec![first], 100, [false, false, false]),
            (Some([first, third]), vec![], 200, [true, false, false]),
            (None, vec![], 300, [true, true, false]),
            (None, vec![], 400, [true, true, false]),
            (None, vec![second], 400 + HISTORY_SECONDS, [false; 3]),
        ] {
            let lists = ChannelLists {
                allow: allow.map(BTreeSet::from),
                block: BTreeSet::from_iter(block),
            };
            let policy = record_lists(directory.path(), lists, unix_seconds);
            assert_eq!(
                channels.map(|channel| policy.was_blocked_after(channel, 0)),
                expected
            );
            assert!(!policy.was_blocked_after(first, unix_seconds));
        }
    }
}
