//! The WebRTC sessions that share one UDP socket.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::Notify;

use super::session::Session;
use crate::datagram::{Datagram, DatagramServer};
use crate::source::Admission;

/// Answered offers that have not connected. Past it the oldest is forgotten.
const MAX_UNCONNECTED_COUNT: usize = 4;

pub(super) struct Sessions {
    admission: Admission,
    waker: Arc<Notify>,
    /// Oldest first. A connected one is the encoder, or waits in the server's bounded queue to become it.
    sessions: Vec<Session>,
    replies: Vec<Datagram>,
}

impl Sessions {
    pub fn new(admission: Admission, waker: Arc<Notify>) -> Self {
        Self {
            admission,
            waker,
            sessions: Vec::new(),
            replies: Vec::new(),
        }
    }

    pub fn add_session(&mut self, session: Session) {
        let unconnected = Vec::from_iter(
            (0..self.sessions.len()).filter(|&index| !self.sessions[index].is_connected()),
        );
        if unconnected.len() == MAX_UNCONNECTED_COUNT {
            self.sessions.remove(unconnected[0]);
        }
        self.sessions.push(session);
        self.waker.notify_one();
    }

    pub fn get_waker(&self) -> Arc<Notify> {
        self.waker.clone()
    }

    pub fn delete_session(&mut self, id: &str, now: Instant) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) {
            session.mark_deleted(now);
            self.waker.notify_one();
        }
    }
}

impl DatagramServer for Sessions {
    fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8], now: Instant) {
        // An encoder that reconnects from the same port means its newest session.
        for session in self.sessions.iter_mut().rev() {
            if session.handle_datagram(source, bytes, now) {
                session.drain_output(&self.admission, &mut self.replies);
                return;
            }
        }
    }

    fn poll_sessions(&mut self, output: &mut Vec<Datagram>, now: Instant) -> Option<Instant> {
        output.append(&mut self.replies);
        let mut deadlines = Vec::new();
        let has_ended = |session: &mut Session| {
            let deadline = session.poll_output(&self.admission, output, now);
            deadlines.extend(deadline);
            deadline.is_none()
        };
        self.sessions
            .extract_if(.., has_ended)
            .for_each(|session| session.finish(&self.admission));
        deadlines.into_iter().min()
    }
}
