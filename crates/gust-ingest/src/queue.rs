//! Carries the frames of a protocol over UDP, which cannot hold its encoder back, to the pipeline.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use futures_util::future::BoxFuture;
use tokio::sync::{Notify, mpsc};

use crate::arrival::Delivery;
use crate::event::ConnectionError;
use crate::source::{FrameSource, Input, StreamState};

/// Four minutes at 2 Mbit/s, and 10 s at the publisher's highest rate. Past it, frames are dropped.
const MAX_QUEUED_SIZE: usize = 60 << 20;
/// Bounds the work of one read, so that the pipeline can apply its own limits in between.
const MAX_READ_COUNT: usize = 64;

/// Dropping it ends the stream.
pub struct FrameSender {
    inputs: mpsc::UnboundedSender<Result<(Input, Delivery), ConnectionError>>,
    shared: Arc<Shared>,
    /// By track kind and ID: the tracks whose last frame was dropped.
    lossy_tracks: Vec<(usize, u8)>,
    link_byte_count: Option<u64>,
}

pub struct QueuedSource {
    inputs: mpsc::UnboundedReceiver<Result<(Input, Delivery), ConnectionError>>,
    shared: Arc<Shared>,
    /// Those of the inputs that have been read.
    deliveries: VecDeque<Delivery>,
}

struct Shared {
    queued_size: AtomicUsize,
    needs_keyframe: AtomicBool,
    /// The pipeline reads only what the sender still holds.
    is_stopped: AtomicBool,
    waker: Arc<Notify>,
}

/// `waker` is notified of a keyframe request, and when the source is closed.
pub fn create_queue(waker: Arc<Notify>) -> (FrameSender, QueuedSource) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let shared = Arc::new(Shared {
        queued_size: 0.into(),
        needs_keyframe: false.into(),
        is_stopped: false.into(),
        waker,
    });
    (
        FrameSender {
            inputs: sender,
            shared: shared.clone(),
            lossy_tracks: Vec::new(),
            link_byte_count: None,
        },
        QueuedSource {
            inputs: receiver,
            shared,
            deliveries: VecDeque::new(),
        },
    )
}

impl FrameSender {
    /// Counts `size` bytes of a container, which may be padding.
    pub fn add_link_bytes(&mut self, size: usize) {
        *self.link_byte_count.get_or_insert(0) += size as u64;
    }

    pub fn send_input(&mut self, mut input: Input) {
        let size = input.measure_size();
        let is_full = self.shared.queued_size.load(Ordering::Relaxed) + size > MAX_QUEUED_SIZE;
        if let Input::Frame(frame) = &mut input {
            let track = (frame.kind as usize, frame.track_id);
            frame.follows_loss |= self
                .lossy_tracks
                .extract_if(.., |lossy| *lossy == track)
                .count()
                > 0;
            self.lossy_tracks.extend(is_full.then_some(track));
        }
        if !is_full {
            self.shared.queued_size.fetch_add(size, Ordering::Relaxed);
            let delivery = Delivery {
                arrived_at: Some(Instant::now()),
                byte_count: self.link_byte_count,
            };
            let _ = self.inputs.send(Ok((input, delivery)));
        }
    }

    /// Ends the stream, after the queued frames, with `result`.
    pub fn finish(self, result: Result<(), ConnectionError>) {
        if let Err(error) = result {
            let _ = self.inputs.send(Err(error));
        }
    }

    /// Returns whether the pipeline has closed the source, because it failed, was replaced or was stopped.
    pub fn is_closed(&self) -> bool {
        self.inputs.is_closed() || self.shared.is_stopped.load(Ordering::Relaxed)
    }

    pub fn take_keyframe_request(&self) -> bool {
        self.shared.needs_keyframe.swap(false, Ordering::Relaxed)
    }
}

impl FrameSource for QueuedSource {
    fn read_frames<'a>(
        &'a mut self,
        inputs: &'a mut Vec<Input>,
    ) -> BoxFuture<'a, Result<StreamState, ConnectionError>> {
        Box::pin(async {
            let mut results = Vec::new();
            if self.inputs.recv_many(&mut results, MAX_READ_COUNT).await == 0 {
                return Ok(StreamState::Ended);
            }
            for result in results {
                let (input, delivery) = result?;
                self.deliveries.push_back(delivery);
                self.shared
                    .queued_size
                    .fetch_sub(input.measure_size(), Ordering::Relaxed);
                inputs.push(input);
            }
            Ok(StreamState::Open)
        })
    }

    fn take_delivery(&mut self) -> Delivery {
        self.deliveries.pop_front().unwrap_or_default()
    }

    fn take_held_frames<'a>(&'a mut self, inputs: &'a mut Vec<Input>) -> BoxFuture<'a, ()> {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        self.shared.waker.notify_one();
        // The session ends at its next poll, and drops the sender.
        Box::pin(async { while let Ok(StreamState::Open) = self.read_frames(inputs).await {} })
    }

    fn request_keyframe(&mut self) {
        self.shared.needs_keyframe.store(true, Ordering::Relaxed);
        self.shared.waker.notify_one();
    }
}

impl Drop for QueuedSource {
    fn drop(&mut self) {
        self.inputs.close();
        self.shared.waker.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use gust_media::transmux::{Codec, Frame, TrackKind};

    use super::*;

    #[tokio::test]
    async fn a_full_queue_drops_frames_and_marks_the_next_one_of_their_track() {
        let (mut sender, mut source) = create_queue(Arc::default());
        let data = bytes::Bytes::from(vec![0; 1 << 20]);
        let create_input = |kind| Input::Frame(Frame::new(kind, Codec::H264, 0, data.clone()));
        (0..70).for_each(|_| sender.send_input(create_input(TrackKind::Video)));
        let mut inputs = Vec::new();
        source.read_frames(&mut inputs).await.unwrap();
        assert_eq!(inputs.drain(..).count(), 59);
        for kind in [TrackKind::Audio, TrackKind::Video, TrackKind::Video] {
            sender.send_input(create_input(kind));
        }
        source.read_frames(&mut inputs).await.unwrap();
        let flags = inputs
            .iter()
            .map(|input| matches!(input, Input::Frame(frame) if frame.follows_loss));
        assert!(flags.eq([false, true, false]));
    }
}
