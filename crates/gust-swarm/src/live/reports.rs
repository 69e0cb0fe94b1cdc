//! Retries the delivery of headers to homes, so that forks meet when a partition heals.

use std::collections::VecDeque;
use std::time::Duration;

use gust_log::{RelayId, SignedHeader};
use gust_wire::{Instant, LiveMessage};

use super::links::Barrier;
use crate::relay::Context;

/// Undelivered reports, about 600 bytes each. Beyond it the oldest is dropped.
const MAX_REPORT_COUNT: usize = 4096;
/// Undelivered reports of one channel to one home, so that one channel cannot displace the others.
const MAX_REPORTS_PER_DESTINATION: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The default retention. After it no home holds a rival.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(7200);

#[derive(Debug, Default)]
pub(crate) struct Reports(VecDeque<Report>);

#[derive(Debug)]
struct Report {
    home: RelayId,
    header: SignedHeader,
    created_at: Instant,
    sent_at: Instant,
    barrier: Option<Barrier>,
}

impl Context {
    pub(super) fn send_report(&mut self, home: RelayId, header: SignedHeader) {
        let reports = &mut self.reports.0;
        let is_similar =
            |report: &Report| report.home == home && report.header.channel == header.channel;
        if reports.iter().filter(|report| is_similar(report)).count() >= MAX_REPORTS_PER_DESTINATION
        {
            // The first reports and the newest one bracket the branch.
            reports
                .iter()
                .rposition(is_similar)
                .and_then(|index| reports.remove(index));
        } else if reports.len() >= MAX_REPORT_COUNT {
            reports.pop_front();
        }
        let now = self.now.instant;
        let barrier = self.transmit_report(home, &header);
        self.reports.0.push_back(Report {
            home,
            header,
            created_at: now,
            sent_at: now,
            barrier,
        });
    }

    /// Drops the acknowledged reports, and sends again those whose link has ended.
    pub(super) fn retry_reports(&mut self) {
        let now = self.now.instant;
        let mut reports = std::mem::take(&mut self.reports);
        reports.0.retain_mut(|report| {
            match report
                .barrier
                .and_then(|barrier| self.links.is_acknowledged(barrier))
            {
                Some(true) => return false,
                None if now - report.sent_at >= RETRY_INTERVAL => {
                    if report.header.serial() < self.control.records().floor(report.header.channel)
                    {
                        return false;
                    }
                    report.sent_at = now;
                    report.barrier = self.transmit_report(report.home, &report.header);
                }
                _ => {}
            }
            now - report.created_at < REPORT_LIFETIME
        });
        self.reports = reports;
    }

    fn transmit_report(&mut self, home: RelayId, header: &SignedHeader) -> Option<Barrier> {
        let now = self.now.instant;
        let relay = self
            .control
            .records()
            .roster()
            .get(home)
            .filter(|_| self.links.can_dial(now, home))?
            .clone();
        let connection = self.open_link(&relay);
        self.outbox
            .send_control(connection, LiveMessage::Witness(header.clone()));
        self.links.send_barrier(now, &mut self.outbox, connection)
    }
}
