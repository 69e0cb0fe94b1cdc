//! The latest warnings of this process, which the dashboard repeats.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use serde::Serialize;
use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

use crate::options::get_unix_ms;

const MAX_WARNING_COUNT: usize = 20;

static WARNINGS: Mutex<VecDeque<Warning>> = Mutex::new(VecDeque::new());

#[derive(Clone, Serialize)]
pub struct Warning {
    time_ms: u64,
    message: String,
}

/// Records the warnings and errors of the log.
pub struct WarningLayer;

impl<S: Subscriber> Layer<S> for WarningLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() <= Level::WARN {
            event.record(&mut |field: &Field, value: &dyn std::fmt::Debug| {
                if field.name() == "message" {
                    record_warning(format!("{value:?}"));
                }
            });
        }
    }
}

/// A repeated `message` replaces its predecessor, and a new one the oldest.
pub fn record_warning(message: String) {
    let mut warnings = WARNINGS.lock().unwrap_or_else(PoisonError::into_inner);
    warnings.retain(|warning| warning.message != message);
    warnings.truncate(MAX_WARNING_COUNT - 1);
    let time_ms = get_unix_ms();
    warnings.push_front(Warning { time_ms, message });
}

/// Returns them, newest first.
pub fn list_warnings() -> VecDeque<Warning> {
    WARNINGS
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
        .clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_distinct_warnings_stay() {
        (0..2 * MAX_WARNING_COUNT).for_each(|index| record_warning((index % 30).to_string()));
        record_warning("5".into());
        let messages = Vec::from_iter(list_warnings().into_iter().map(|it| it.message));
        assert_eq!(messages.len(), MAX_WARNING_COUNT);
        assert_eq!(messages[..6], ["5", "9", "8", "7", "6", "4"]);
    }
}
