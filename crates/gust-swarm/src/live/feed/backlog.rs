//! Passes on a publisher's notices of what it has yet to save.

use std::time::Duration;

use gust_log::{BACKLOG_NOTICE_SECONDS, BacklogNotice, Delegated, Rejection};
use gust_wire::{Instant, LiveMessage};

use crate::live::scope::Scope;

/// The newest notice, and when it expires.
#[derive(Debug, Default)]
pub(super) struct Backlog(Option<(Delegated<BacklogNotice>, Instant)>);

impl Backlog {
    /// Returns the newest notice, unless it has expired or its key is revoked.
    pub fn find_notice(&self, scope: &Scope) -> Option<&Delegated<BacklogNotice>> {
        let (notice, expires_at) = self.0.as_ref()?;
        (scope.now < *expires_at && notice.serial() >= scope.get_floor()).then_some(notice)
    }

    /// Forwards `notice` to every subscriber if it is new.
    pub fn forward_notice(
        &mut self,
        scope: &mut Scope,
        notice: Delegated<BacklogNotice>,
    ) -> Result<(), Rejection> {
        if (self.find_notice(scope)).is_none_or(|known| known.get_version() < notice.get_version())
        {
            let (network, unix_ms) = (
                scope.context.control.network_id(),
                scope.context.now.unix_ms,
            );
            notice.verify_current(scope.channel, network, scope.get_floor(), unix_ms)?;
            scope.broadcast_control(LiveMessage::Backlog(notice.clone()));
            self.0 = Some((
                notice,
                scope.now + Duration::from_secs(BACKLOG_NOTICE_SECONDS),
            ));
        }
        Ok(())
    }
}
