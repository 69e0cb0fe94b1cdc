//! Limits the rate of each log statement, so that peers cannot fill an operator's disk.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use gust_net::{Clock, SystemClock};
use gust_wire::TokenBucket;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const LINES_PER_SECOND: u64 = 1;
const BURST_LINE_COUNT: u64 = 30;

/// A layer that drops events beyond their statement's rate. Debug and trace events are exempt.
#[derive(Default)]
pub struct LogLimiter {
    /// Each statement's budget, and its events dropped since the last one logged.
    statements: Mutex<HashMap<Identifier, (TokenBucket, u64)>>,
}

impl<S: Subscriber> Layer<S> for LogLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let mut statements = self
            .statements
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let (budget, dropped_count) = statements
            .entry(event.metadata().callsite())
            .or_insert_with(|| (TokenBucket::new(LINES_PER_SECOND, BURST_LINE_COUNT), 0));
        if !budget.try_acquire(SystemClock.now().instant, 1) {
            *dropped_count += 1;
            return false;
        }
        if let count @ 1.. = std::mem::take(dropped_count) {
            // An event cannot be logged from within the subscriber.
            eprintln!("({count} lines like the next were suppressed)");
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    #[test]
    fn flooding_statement_does_not_suppress_another() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt()
            .with_writer(file.reopen().unwrap())
            .finish();
        tracing::subscriber::with_default(subscriber.with(LogLimiter::default()), || {
            (0..1000).for_each(|_| tracing::warn!("frequent"));
            tracing::warn!("rare");
        });
        let log = std::fs::read_to_string(file.path()).unwrap();
        assert!((30..100).contains(&log.matches("frequent").count()));
        assert!(log.contains("rare"));
    }
}
