//! Name lookups that outlast the dial which started them.
//!
//! A node gives up a dial after about 3 s, and a lookup takes 5 s when the first name server is
//! down. The next dial therefore joins the running lookup, or uses its answer.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::watch;

/// Longest wait for a new answer if an earlier one is known. TLS authenticates the relay, so an
/// outdated address costs only a failed dial.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);
/// Names whose answers are kept. Beyond it, the answers are forgotten.
const MAX_NAME_COUNT: usize = 65_536;
/// Lookups that run at once, each on a thread. Beyond it, a dial of a new name fails.
const MAX_LOOKUP_COUNT: usize = 1024;

type Addresses = Arc<[SocketAddr]>;
type Outcome = Result<Addresses, Arc<io::Error>>;
type LookupFunction = dyn Fn(&str) -> io::Result<Addresses> + Send + Sync;

/// The resolver of this process, which asks the operating system.
pub(crate) static SYSTEM_RESOLVER: LazyLock<Arc<Resolver>> =
    LazyLock::new(|| Resolver::new(|name| Ok(name.to_socket_addrs()?.collect())));

pub(crate) struct Resolver {
    look_up: Box<LookupFunction>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    /// The latest successful answer for each `host:port`.
    answers: HashMap<String, Addresses>,
    lookups: HashMap<String, watch::Receiver<Option<Outcome>>>,
}

impl Resolver {
    fn new(look_up: impl Fn(&str) -> io::Result<Addresses> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            look_up: Box::new(look_up),
            names: Mutex::default(),
        })
    }

    /// Resolves `address`, a `host:port`. If the lookup is slow or fails, returns the previous answer.
    pub async fn resolve_address(self: &Arc<Self>, address: &str) -> io::Result<Addresses> {
        if let Ok(literal) = address.parse() {
            return Ok([literal].into());
        }
        let previous = self.lock_names().answers.get(address).cloned();
        let lookup = self.wait_for_lookup(address);
        let Some(previous) = previous else {
            return lookup.await;
        };
        match tokio::time::timeout(REFRESH_TIMEOUT, lookup).await {
            Ok(Ok(addresses)) => Ok(addresses),
            _ => Ok(previous),
        }
    }

    /// Returns whether the first answer for `address` is outstanding.
    pub fn is_resolving(&self, address: &str) -> bool {
        let names = self.lock_names();
        names.lookups.contains_key(address) && !names.answers.contains_key(address)
    }

    async fn wait_for_lookup(self: &Arc<Self>, address: &str) -> io::Result<Addresses> {
        let mut receiver = self.join_lookup(address)?;
        let outcome = receiver.wait_for(Option::is_some).await;
        let outcome = outcome.map_err(io::Error::other)?.clone();
        outcome
            .expect("`wait_for` accepts only an outcome")
            .map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Returns the running lookup of `address`, and starts one if there is none.
    fn join_lookup(
        self: &Arc<Self>,
        address: &str,
    ) -> io::Result<watch::Receiver<Option<Outcome>>> {
        let mut names = self.lock_names();
        if let Some(receiver) = names.lookups.get(address) {
            return Ok(receiver.clone());
        }
        if names.lookups.len() >= MAX_LOOKUP_COUNT {
            return Err(io::Error::other(format!(
                "{MAX_LOOKUP_COUNT} DNS lookups are still unanswered"
            )));
        }
        let (sender, receiver) = watch::channel(None);
        let (resolver, name) = (Arc::clone(self), address.to_owned());
        // A runtime would wait at its shutdown for a blocking task that is still resolving.
        std::thread::Builder::new().spawn(move || {
            sender.send_replace(Some(resolver.run_lookup(name)));
        })?;
        names.lookups.insert(address.to_owned(), receiver.clone());
        Ok(receiver)
    }

    fn run_lookup(&self, address: String) -> Outcome {
        let result = (self.look_up)(&address);
        let mut names = self.lock_names();
        names.lookups.remove(&address);
        let addresses = result?;
        if names.answers.len() >= MAX_NAME_COUNT {
            names.answers.clear();
        }
        names.answers.insert(address, Arc::clone(&addresses));
        Ok(addresses)
    }

    fn lock_names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    const NAME: &str = "relay.example.org:4100";

    /// Returns a resolver whose lookups each wait for one message: a host byte, or a failure.
    fn create_resolver() -> (Arc<Resolver>, mpsc::Sender<Option<u8>>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| {
            let host = receiver.lock().unwrap().recv().ok().flatten();
            host.map(create_answer)
                .ok_or_else(|| io::Error::other("no such name"))
        });
        (resolver, sender)
    }

    fn create_answer(host: u8) -> Addresses {
        [SocketAddr::from(([127, 0, 0, host], 4100))].into()
    }

    #[tokio::test]
    async fn lookup_of_a_cancelled_dial_serves_the_next_dials() {
        let (resolver, answers) = create_resolver();
        assert!(resolver.resolve_address(NAME).now_or_never().is_none());
        assert!(resolver.is_resolving(NAME));
        answers.send(Some(1)).unwrap();
        for _ in 0..2 {
            let addresses = resolver.resolve_address(NAME).await.unwrap();
            assert_eq!(addresses, create_answer(1));
        }
        assert!(!resolver.is_resolving(NAME));
    }

    #[tokio::test]
    async fn new_answer_replaces_the_previous_one_and_a_failure_does_not() {
        let (resolver, answers) = create_resolver();
        answers.send(None).unwrap();
        let error = resolver.resolve_address(NAME).await.unwrap_err();
        assert_eq!(error.to_string(), "no such name");
        for host in [Some(1), Some(2), None] {
            answers.send(host).unwrap();
            let result = resolver.wait_for_lookup(NAME).await;
            assert_eq!(result.ok(), host.map(create_answer));
        }
        answers.send(None).unwrap();
        let addresses = resolver.resolve_address(NAME).await.unwrap();
        assert_eq!(addresses, create_answer(2));
    }

    #[tokio::test]
    async fn lookups_and_answers_are_limited() {
        let (resolver, answers) = create_resolver();
        let lookup = watch::channel(None).1;
        *resolver.lock_names() = Names {
            answers: HashMap::from_iter(
                (0..MAX_NAME_COUNT).map(|index| (index.to_string(), create_answer(1))),
            ),
            lookups: HashMap::from_iter(
                (0..MAX_LOOKUP_COUNT).map(|index| (index.to_string(), lookup.clone())),
            ),
        };
        answers.send(Some(2)).unwrap();
        let error = resolver.resolve_address(NAME).await.unwrap_err();
        assert_eq!(error.to_string(), "1024 DNS lookups are still unanswered");
        resolver.lock_names().lookups.remove("0");
        let addresses = resolver.resolve_address(NAME).await.unwrap();
        assert_eq!(addresses, create_answer(2));
        assert_eq!(resolver.lock_names().answers.len(), 1);
    }
}
