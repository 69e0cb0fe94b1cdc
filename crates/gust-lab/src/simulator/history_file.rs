//! Keeps finished records and sessions on disk until the hosts are gone, and the checker can have
//! their memory. A check needs the whole run: a relay that turns malicious was never honest.

use std::fs::File;
use std::io::{Read, Seek, Write};

use gust_check::History;

/// Fewer records and sessions than this stay in memory, so a small run writes nothing.
const MIN_BATCH_LENGTH: usize = 2048;

/// Batches of a history, in a temporary file without a name.
#[derive(Default)]
pub(super) struct HistoryFile {
    file: Option<File>,
    batch_byte_counts: Vec<usize>,
}

impl HistoryFile {
    /// Moves the content of `history` to the file, unless it is little.
    pub fn write_batch(&mut self, history: &mut History) -> anyhow::Result<()> {
        if history.records.len() + history.sessions.len() < MIN_BATCH_LENGTH {
            return Ok(());
        }
        let bytes = postcard::to_vec(&std::mem::take(history))?;
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        self.batch_byte_counts.push(bytes.len());
        Ok(file.write_all(&bytes)?)
    }

    /// Appends the batches to `history`, in the order in which they were written.
    pub fn read_batches(self, history: &mut History) -> anyhow::Result<()> {
        let Some(mut file) = self.file else {
            return Ok(());
        };
        file.rewind()?;
        for byte_count in self.batch_byte_counts {
            let mut bytes = vec![0; byte_count];
            file.read_exact(&mut bytes)?;
            history.merge(postcard::from_bytes(&bytes)?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gust_check::{Record, SessionInfo, SessionLog};

    use super::*;

    #[test]
    fn batches_return_whole_and_in_order() {
        let (mut file, mut pending, mut expected) = <(HistoryFile, History, History)>::default();
        for time in 0..3 * MIN_BATCH_LENGTH as i64 {
            for history in [&mut pending, &mut expected] {
                history.record(time, Record::Lateness { delay: time });
                (history.sessions).push(SessionLog::new(SessionInfo::default()));
            }
            file.write_batch(&mut pending).unwrap();
            assert!(pending.records.len() < MIN_BATCH_LENGTH);
        }
        let mut restored = History::default();
        file.read_batches(&mut restored).unwrap();
        restored.merge(pending);
        assert!(restored == expected);
    }
}
