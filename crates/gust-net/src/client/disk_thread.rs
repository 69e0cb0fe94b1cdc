//! Executes a publisher's disk requests off the runtime, so that the disk delays a part by at most [`APPEND_TIMEOUT`].

use std::collections::BTreeSet;
use std::time::Duration;

use gust_publisher::{DiskRequest, DiskResponse, MemoryDisk};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::state_directory::{MAX_UNWRITTEN_ENTRY_COUNT, StateDirectory};

/// Disk requests outstanding before input is paused: at most 256 MiB of parts.
const MAX_PENDING_REQUEST_COUNT: usize = 4096;
/// Outstanding requests that show a slow disk: about 8 s of a typical stream.
const WARNING_REQUEST_COUNT: usize = 256;
/// A disk hangs if it completes no request while this many segments begin.
const HANG_SEGMENT_COUNT: usize = 30;
/// A part is sent once it is written, which a kill then cannot undo, or after this long.
const APPEND_TIMEOUT: Duration = Duration::from_millis(5);

pub(super) struct DiskThread {
    requests: mpsc::UnboundedSender<DiskRequest>,
    /// One message for each request.
    completions: mpsc::UnboundedReceiver<Option<DiskResponse>>,
    pending_count: usize,
    /// When the oldest part since the disk was last idle is sent without its write.
    append_deadline: Option<Instant>,
    /// Segments that have begun since the last completion.
    stalled_segment_count: usize,
    /// Holds the segments that began during a hang, and `unwritten_sequences` names them.
    unwritten: MemoryDisk,
    unwritten_sequences: BTreeSet<u64>,
    has_warned: bool,
}

impl DiskThread {
    pub fn spawn(mut directory: StateDirectory) -> Self {
        let (requests, mut request_receiver) = mpsc::unbounded_channel();
        let (completion_sender, completions) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            while let Some(request) = request_receiver.blocking_recv() {
                // The writes of a dropped publication are completed all the same.
                let _ = completion_sender.send(directory.execute_request(request));
            }
            // Unlocks the directory before the closed channel lets `close` return.
            directory.close();
        });
        Self {
            requests,
            completions,
            pending_count: 0,
            append_deadline: None,
            stalled_segment_count: 0,
            unwritten: MemoryDisk::default(),
            unwritten_sequences: BTreeSet::new(),
            has_warned: false,
        }
    }

    /// Returns whether input must wait for the disk. During a hang only journal entries accumulate.
    pub fn is_full(&self) -> bool {
        let max_count = match self.is_hanging() {
            true => MAX_UNWRITTEN_ENTRY_COUNT,
            false => MAX_PENDING_REQUEST_COUNT,
        };
        self.pending_count >= max_count
    }

    /// Returns until when the network waits for the pending writes. A disk that stays behind is waited for only once.
    pub fn find_append_deadline(&self) -> Option<Instant> {
        (self.append_deadline).filter(|&deadline| Instant::now() < deadline)
    }

    /// Queues `request`, or executes it at once if its segment is held in memory.
    pub fn submit_request(&mut self, request: DiskRequest) -> Option<DiskResponse> {
        if let DiskRequest::SetAside(sequences) = &request {
            // The recording is written from the spool, as soon as the disk responds.
            for &sequence in sequences {
                if self.unwritten_sequences.remove(&sequence) {
                    let response =
                        (self.unwritten).execute_request(DiskRequest::ReadSegment(sequence));
                    (self.unwritten).execute_request(DiskRequest::RemoveSegment(sequence));
                    for part in response.into_iter().flat_map(|response| response.parts) {
                        let result = self.requests.send(DiskRequest::AppendPart(part));
                        self.pending_count += usize::from(result.is_ok());
                    }
                }
            }
        }
        let is_unwritten = match &request {
            DiskRequest::AppendPart(part) => {
                let position = part.header.position;
                self.stalled_segment_count += usize::from(position.part == 0);
                if position.part == 0 && self.is_hanging() {
                    self.unwritten_sequences.insert(position.sequence);
                }
                self.unwritten_sequences.contains(&position.sequence)
            }
            DiskRequest::SyncSegment(sequence) | DiskRequest::ReadSegment(sequence) => {
                self.unwritten_sequences.contains(sequence)
            }
            DiskRequest::RemoveSegment(sequence) => self.unwritten_sequences.remove(sequence),
            DiskRequest::WriteState(_) => self.is_hanging(),
            DiskRequest::KeepSpread(file) if self.unwritten_sequences.contains(&file.sequence) => {
                return None;
            }
            DiskRequest::AppendJournal(_)
            | DiskRequest::SetAside(_)
            | DiskRequest::KeepSpread(_)
            | DiskRequest::ReadSpread(_)
            | DiskRequest::RemoveSpread(_) => false,
        };
        if (is_unwritten || self.pending_count >= WARNING_REQUEST_COUNT)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(
                "the state directory is too slow or hangs; unsaved segments wait in memory and will not survive a restart"
            );
        }
        if is_unwritten {
            return self.unwritten.execute_request(request);
        }
        if matches!(request, DiskRequest::AppendPart(_)) {
            (self.append_deadline).get_or_insert_with(|| Instant::now() + APPEND_TIMEOUT);
        }
        self.pending_count += usize::from(self.requests.send(request).is_ok());
        None
    }

    pub async fn receive_completion(&mut self) -> Option<Option<DiskResponse>> {
        let response = self.completions.recv().await?;
        self.pending_count -= 1;
        self.append_deadline.take_if(|_| self.pending_count == 0);
        self.stalled_segment_count = 0;
        Some(response)
    }

    /// Completes the pending requests and unlocks the state directory.
    pub async fn finish_requests(mut self) {
        drop(self.requests);
        while self.completions.recv().await.is_some() {}
    }

    fn is_hanging(&self) -> bool {
        self.stalled_segment_count >= HANG_SEGMENT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use gust_log::fixtures::{create_session_key, create_stream, derive_key};
    use gust_wire::Network;

    use super::*;
    use crate::client::state_directory::get_spool_directory;

    #[tokio::test]
    async fn a_part_holds_back_the_network_until_it_is_written() {
        let (root, network) = (tempfile::tempdir().unwrap(), Network::default());
        let key = create_session_key(&derive_key("identity", 0), 1, 1..=1);
        let channel = key.delegation.channel;
        let (directory, _) = StateDirectory::open(root.path(), channel, &network).unwrap();
        let mut thread = DiskThread::spawn(directory);
        thread.submit_request(DiskRequest::AppendPart(
            create_stream(&key, 1..=1, 0).remove(0),
        ));
        assert!(thread.append_deadline.is_some());
        thread.receive_completion().await.unwrap();
        assert_eq!(thread.append_deadline, None);
        let path = get_spool_directory(root.path(), channel, network.id()).join("1.segment");
        assert!(path.metadata().unwrap().len() > 0);
    }

    #[tokio::test]
    async fn segments_stay_in_memory_only_while_the_disk_hangs() {
        let (root, network) = (tempfile::tempdir().unwrap(), Network::default());
        let sequences = 1..=MAX_PENDING_REQUEST_COUNT as u64 / 4;
        let key = create_session_key(&derive_key("identity", 0), 1, sequences.clone());
        let (channel, last_sequence) = (key.delegation.channel, *sequences.end());
        let (directory, _) = StateDirectory::open(root.path(), channel, &network).unwrap();
        let mut thread = DiskThread::spawn(directory);
        // Reading a named pipe blocks until it has a writer.
        let pipe_path = get_spool_directory(root.path(), channel, network.id()).join("0.segment");
        let status = std::process::Command::new("mkfifo")
            .arg(&pipe_path)
            .status();
        assert!(status.unwrap().success());
        thread.submit_request(DiskRequest::ReadSegment(0));
        let parts = create_stream(&key, sequences, 0);
        assert!(parts.len() > MAX_PENDING_REQUEST_COUNT);
        for segment in parts.chunk_by(|_, next| next.header.position.part > 0) {
            let sequence = segment[0].header.position.sequence;
            if sequence == last_sequence {
                std::fs::File::create(&pipe_path).unwrap();
                thread.receive_completion().await.unwrap();
            }
            for part in segment {
                thread.submit_request(DiskRequest::AppendPart(part.clone()));
            }
            let response = thread.submit_request(DiskRequest::ReadSegment(sequence));
            let is_in_memory = (HANG_SEGMENT_COUNT as u64..last_sequence).contains(&sequence);
            let expected = is_in_memory.then(|| segment.to_vec());
            assert!(
                response.map(|response| response.parts) == expected,
                "sequence {sequence}"
            );
            assert!(!thread.is_full());
        }
        thread.finish_requests().await;
        assert!(
            pipe_path
                .with_file_name(format!("{last_sequence}.segment"))
                .exists()
        );
    }
}
