//! Copies one relay's listed channels into the catalog, and follows their changes.

use std::cell::RefCell;
use std::time::Duration;

use gust_log::ChannelId;
use gust_transport::sleep;
use gust_wire::{ConnectionId, Contact, DirectoryMessage, MAX_QUERIED_CHANNEL_COUNT};

use super::catalog::Catalog;
use super::connections::{ANSWER_TIMEOUT, Connections};

/// Requests that are sent together, and the pause after their answers. That is within a relay's limits.
const REQUEST_GROUP_LENGTH: usize = 4;
const REQUEST_GROUP_INTERVAL: Duration = Duration::from_millis(110);
/// Pages in one pass: twice what the records that a relay keeps can fill.
const MAX_PAGE_COUNT: usize = 200;
/// Claims of a denial that count in one pass, since each costs a survey. Others wait for the periodic one.
const MAX_DENIAL_CLAIM_COUNT: usize = 64;

pub(super) struct Source {
    connections: Connections,
    connection: ConnectionId,
    after: u64,
}

impl Source {
    pub fn connect(contact: Contact) -> Self {
        let mut connections = Connections::new();
        Self {
            connection: connections.connect(contact),
            connections,
            after: 0,
        }
    }

    /// Copies what has changed since the last call. After `None` the relay has failed, lied or not caught up.
    pub async fn copy_changes(
        &mut self,
        catalog: &RefCell<Catalog>,
        get_unix_ms: impl Fn() -> u64,
        rng: &mut fastrand::Rng,
    ) -> Option<()> {
        let changes = self.read_changes().await?;
        let denied = changes.iter().filter(|(_, digest)| digest.is_none());
        for &(channel, _) in denied.take(MAX_DENIAL_CLAIM_COUNT) {
            catalog.borrow_mut().handle_denial_claim(channel);
        }
        // In different orders, the sources share the work.
        let mut versions = Vec::from_iter(changes.iter().filter_map(|&(id, it)| Some((id, it?))));
        rng.shuffle(&mut versions);
        let mut missing = (versions.into_iter())
            .filter(|&(channel, digest)| !catalog.borrow().has_version(channel, digest))
            .map(|(channel, _)| channel);
        loop {
            let group_length = REQUEST_GROUP_LENGTH * MAX_QUERIED_CHANNEL_COUNT;
            let group = Vec::from_iter(missing.by_ref().take(group_length));
            let requests = group.chunks(MAX_QUERIED_CHANNEL_COUNT);
            for channels in requests.clone() {
                let request = DirectoryMessage::GetListed(channels.to_vec());
                self.connections.send(self.connection, request);
            }
            for channels in requests {
                let DirectoryMessage::Listed(entries) = self.receive_answer().await? else {
                    return None;
                };
                for listed in entries.iter().take(channels.len()) {
                    let result = catalog.borrow_mut().insert_listed(listed, get_unix_ms());
                    if result.is_err_and(|rejection| rejection.is_misbehaviour()) {
                        return None;
                    }
                }
            }
            if group.len() < group_length {
                return Some(());
            }
            sleep(REQUEST_GROUP_INTERVAL).await;
        }
    }

    /// Returns whether the relay has refused the connection as busy.
    pub fn is_busy(&self) -> bool {
        self.connections.has_refusal()
    }

    async fn read_changes(&mut self) -> Option<Vec<(ChannelId, Option<u64>)>> {
        let mut changes = Vec::new();
        for _ in 0..MAX_PAGE_COUNT {
            let request = DirectoryMessage::GetChanges { after: self.after };
            self.connections.send(self.connection, request);
            let DirectoryMessage::Changes(page) = self.receive_answer().await? else {
                return None;
            };
            changes.extend(page.changes);
            self.after = page.next;
            if !page.is_synchronized {
                break;
            } else if page.is_last {
                return Some(changes);
            }
            sleep(REQUEST_GROUP_INTERVAL).await;
        }
        None
    }

    async fn receive_answer(&mut self) -> Option<DirectoryMessage> {
        self.connections.receive_answer(ANSWER_TIMEOUT).await
    }
}
