//! The viewer state machine.

use std::collections::VecDeque;

use gust_log::ChannelId;
use gust_wire::{Command, Input, Instant, Node, Now, Outbox};

use crate::{StartAt, ViewerConfig, ViewerEvent, ViewerState};

/// Watches one channel at a time through untrusted relays.
#[derive(Debug)]
pub struct Viewer {
    outbox: Outbox,
    events: VecDeque<ViewerEvent>,
    channel: Option<ChannelId>,
}

impl Viewer {
    /// Creates an idle viewer. `seed` must be secret and random: freshness nonces derive from it.
    pub fn new(_config: ViewerConfig, _seed: [u8; 32]) -> Self {
        Self {
            outbox: Outbox::default(),
            events: VecDeque::new(),
            channel: None,
        }
    }

    /// Starts a session, ending the current one. Connections and revocation state are kept.
    pub fn watch(&mut self, _now: Now, channel: ChannelId, _start: StartAt) {
        self.channel = Some(channel);
        self.events
            .push_back(ViewerEvent::State(ViewerState::Starting));
    }

    /// Ends the session and closes every connection. Revocation state is kept.
    pub fn leave(&mut self) {
        self.channel = None;
    }

    /// Reports the capture time of the frame on display, for [`crate::Playback::Reported`].
    pub fn handle_displayed(&mut self, _now: Now, _capture_time_ms: u64) {}

    /// Stops or resumes the release of parts. Control records keep arriving, and memory is bounded.
    pub fn set_paused(&mut self, _now: Now, _is_paused: bool) {}

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<ViewerEvent> {
        self.events.pop_front()
    }

    /// Returns the channel of the current session.
    pub fn channel(&self) -> Option<ChannelId> {
        self.channel
    }

    /// Returns the state of the current session.
    pub fn state(&self) -> ViewerState {
        ViewerState::Starting
    }

    /// Returns the age of the media on display.
    pub fn lag_ms(&self, _now: Now) -> Option<u64> {
        None
    }
}

impl Node for Viewer {
    fn handle_input(&mut self, _now: Now, _input: Input) {}

    fn handle_timeout(&mut self, _now: Now) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.outbox.poll_command()
    }
}
