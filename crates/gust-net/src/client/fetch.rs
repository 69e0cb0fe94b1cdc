//! Fetches a range of saved segments.

use std::collections::VecDeque;
use std::io;

use gust_log::{ChannelControl, ChannelVerifier, Statement};
use gust_viewer::fetch::{FetchConfig, FetchItem, Fetcher, StatementExchange};
use gust_wire::{ArchiveMessage, Command, ConnectionId, Input, Instant, Message, Node, Now};
use tokio::task::JoinHandle;

use crate::{ConnectionFailure, Driver, DriverOptions};
use gust_platform::generate_short_seed;

/// Batches of input being verified at once. Reading pauses at this limit.
const MAX_PENDING_BATCHES: usize = 8;

/// A fetch in progress. It performs I/O only while [`Fetch::next_item`] is being awaited.
///
/// ```no_run
/// use gust_net::client::Fetch;
/// use gust_viewer::ViewerConfig;
/// use gust_viewer::fetch::{FetchConfig, FetchItem};
///
/// # async fn run(link: gust_wire::ShareLink, first: u64) -> std::io::Result<()> {
/// let config = FetchConfig::new(&ViewerConfig::new(&link.network), link.channel, first..=first + 59);
/// let mut fetch = Fetch::start(config, Default::default())?;
/// while let Some(item) = fetch.next_item().await {
///     match item {
///         FetchItem::Segment(segment) => match segment.defect {
///             None => println!("{} verified parts", segment.parts.len()),
///             Some(reason) => println!("not playable: {reason:?}"),
///         },
///         FetchItem::Missing(range) => println!("{range}"),
///     }
/// }
/// # Ok(())
/// # }
/// ```
pub struct Fetch {
    driver: Driver<DeferredInput>,
    verifier: ChannelVerifier,
    /// In order of arrival.
    batches: VecDeque<JoinHandle<(ChannelVerifier, Vec<Input>)>>,
}

/// Collects a fetcher's input, so that the parts in it can first be verified on other threads.
struct DeferredInput {
    fetcher: Fetcher,
    inputs: Vec<Input>,
    /// Without a runtime, as on a virtual host, there are no other threads.
    has_runtime: bool,
}

/// Runs a [`StatementExchange`] until it finishes or `is_enough` holds. Fails if no relay answers.
pub async fn exchange_statements(
    config: FetchConfig,
    outgoing: Vec<Statement>,
    mut is_enough: impl FnMut(&StatementExchange) -> bool,
) -> io::Result<Driver<StatementExchange>> {
    let options = DriverOptions::default();
    let exchange = StatementExchange::new(
        options.clock.now(),
        config,
        outgoing,
        generate_short_seed()?,
    );
    let mut driver = Driver::new(exchange, options).with_priority();
    while !driver.node().is_finished() {
        if is_enough(driver.node()) {
            return Ok(driver);
        }
        driver.step().await;
    }
    if !driver.node().has_answer() {
        let failure = driver
            .last_failure()
            .map_or("a timeout".into(), ToString::to_string);
        return Err(io::Error::other(format!(
            "no relay of the network answered; the last failure was {failure}"
        )));
    }
    Ok(driver)
}

impl Fetch {
    /// Starts a fetch. Fails only if the system's random source does.
    pub fn start(config: FetchConfig, options: DriverOptions) -> io::Result<Self> {
        let seed = generate_short_seed()?;
        Ok(Self {
            verifier: ChannelVerifier::new(config.channel),
            batches: VecDeque::new(),
            driver: Driver::new(
                DeferredInput {
                    fetcher: Fetcher::new(options.clock.now(), config, seed),
                    inputs: Vec::new(),
                    has_runtime: tokio::runtime::Handle::try_current().is_ok(),
                },
                options,
            ),
        })
    }

    /// Returns the next item in order, or `None` after the last one. Cancel-safe.
    pub async fn next_item(&mut self) -> Option<FetchItem> {
        loop {
            let now = self.driver.now();
            let fetcher = &mut self.driver.node_mut().fetcher;
            while let Some((relay, reason)) = fetcher.poll_rejection() {
                tracing::debug!(?relay, %reason, "rejected a relay's answer");
            }
            let item = fetcher.poll_item(now);
            if item.is_some() || fetcher.is_finished() {
                return item;
            }
            self.process_input().await;
        }
    }

    /// Returns the state machine, for its range and for what the relays have answered.
    pub fn fetcher(&self) -> &Fetcher {
        &self.driver.node().fetcher
    }

    /// Returns the revocation floor and conflict proof that the relays reported.
    pub fn control(&self) -> &ChannelControl {
        self.fetcher().range().control()
    }

    /// Returns whether most relays that hold segments have recently said that they are busy.
    pub fn is_busy(&self) -> bool {
        self.fetcher().range().is_busy(self.driver.now().instant)
    }

    /// Returns the latest connection failure, which may explain an unreachable range.
    pub fn last_failure(&self) -> Option<&ConnectionFailure> {
        self.driver.last_failure()
    }

    /// Passes the oldest verified batch to the fetcher, or starts to verify a new one.
    async fn process_input(&mut self) {
        let has_capacity = self.batches.len() < MAX_PENDING_BATCHES;
        let oldest_batch = async { Some(self.batches.front_mut()?.await) };
        tokio::select! {
            biased;
            Some(result) = oldest_batch => {
                self.batches.pop_front();
                // The task fails only while the runtime shuts down.
                let Ok((verifier, inputs)) = result else { return };
                self.verifier = verifier;
                let now = self.driver.now();
                for input in inputs {
                    self.driver.node_mut().fetcher.handle_input(now, input);
                }
            }
            () = self.driver.step(), if has_capacity => self.spawn_verification(),
        }
    }

    /// A part caches its hash and a successful signature check, so the fetcher's own check, which
    /// still decides, then costs almost nothing.
    fn spawn_verification(&mut self) {
        let inputs = std::mem::take(&mut self.driver.node_mut().inputs);
        if inputs.is_empty() {
            return;
        }
        let mut verifier = self.verifier.clone();
        self.batches.push_back(tokio::task::spawn_blocking(move || {
            for input in &inputs {
                if let Input::Message {
                    message: Message::Archive(ArchiveMessage::Data { part, .. }),
                    ..
                } = input
                {
                    let _ = verifier.verify_part(part.clone());
                }
            }
            (verifier, inputs)
        }));
    }
}

impl Node for DeferredInput {
    fn handle_input(&mut self, now: Now, input: Input) {
        match self.has_runtime {
            true => self.inputs.push(input),
            false => self.fetcher.handle_input(now, input),
        }
    }

    fn handle_partial_frame(&mut self, now: Now, connection: ConnectionId, byte_count: usize) {
        self.fetcher
            .handle_partial_frame(now, connection, byte_count);
    }

    fn handle_timeout(&mut self, now: Now) {
        self.fetcher.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.fetcher.poll_timeout()
    }

    fn poll_command(&mut self) -> Option<Command> {
        self.fetcher.poll_command()
    }
}
