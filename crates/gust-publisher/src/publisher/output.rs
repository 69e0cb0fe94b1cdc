//! The queues that a publisher's driver drains.

use std::collections::VecDeque;

use gust_wire::Outbox;

use crate::{DiskRequest, PublisherEvent, PublisherWarning};

#[derive(Debug, Default)]
pub(super) struct Output {
    pub outbox: Outbox,
    /// The statements signed since the last tick.
    pub statements: Vec<gust_log::Statement>,
    pub events: VecDeque<PublisherEvent>,
    /// The last of `events` that [`Self::take_new_events`] has not returned.
    new_event_count: usize,
    pub disk_requests: VecDeque<DiskRequest>,
}

impl Output {
    pub fn emit_event(&mut self, event: PublisherEvent) {
        self.events.push_back(event);
        self.new_event_count += 1;
    }

    /// Returns the events since the last call, and leaves them queued. Each step calls it before the driver drains them.
    pub fn take_new_events(&mut self) -> impl Iterator<Item = &PublisherEvent> {
        let count = std::mem::take(&mut self.new_event_count);
        self.events.range(self.events.len().saturating_sub(count)..)
    }

    pub fn emit_warning(&mut self, warning: PublisherWarning) {
        self.emit_event(PublisherEvent::Warning(warning));
    }

    pub fn request_disk(&mut self, request: DiskRequest) {
        self.disk_requests.push_back(request);
    }
}
