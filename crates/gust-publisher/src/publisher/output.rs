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
    pub disk_requests: VecDeque<DiskRequest>,
}

impl Output {
    pub fn emit_event(&mut self, event: PublisherEvent) {
        self.events.push_back(event);
    }

    pub fn emit_warning(&mut self, warning: PublisherWarning) {
        self.emit_event(PublisherEvent::Warning(warning));
    }

    pub fn request_disk(&mut self, request: DiskRequest) {
        self.disk_requests.push_back(request);
    }
}
