//! Events in virtual time.

use std::collections::BTreeMap;

/// Events in order of time, and then of insertion.
#[derive(Debug)]
pub struct EventQueue<Time, Event> {
    events: BTreeMap<(Time, u64), Event>,
    event_count: u64,
}

impl<Time, Event> Default for EventQueue<Time, Event> {
    fn default() -> Self {
        Self {
            events: BTreeMap::new(),
            event_count: 0,
        }
    }
}

impl<Time: Copy + Ord, Event> EventQueue<Time, Event> {
    /// Schedules `event` for `time`.
    pub fn push_event(&mut self, time: Time, event: Event) {
        let key = self.reserve_key(time);
        self.insert_event(key, event);
    }

    /// Returns the key of an event for `time`, which orders it as if it were pushed now.
    pub fn reserve_key(&mut self, time: Time) -> (Time, u64) {
        self.event_count += 1;
        (time, self.event_count)
    }

    /// Schedules `event` under a reserved `key`, in place of any other.
    pub fn insert_event(&mut self, key: (Time, u64), event: Event) {
        self.events.insert(key, event);
    }

    /// Removes the first event that is due by `deadline`.
    pub fn pop_event(&mut self, deadline: Time) -> Option<(Time, Event)> {
        let entry = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= deadline)?;
        Some((entry.key().0, entry.remove()))
    }

    /// Returns the first event, and its time.
    pub fn peek_event(&self) -> Option<(Time, &Event)> {
        self.events
            .first_key_value()
            .map(|(key, event)| (key.0, event))
    }

    /// Returns the time of the first event that matches `predicate`.
    pub fn find_time(&self, predicate: impl Fn(&Event) -> bool) -> Option<Time> {
        self.events
            .iter()
            .find_map(|(key, event)| predicate(event).then_some(key.0))
    }

    /// Drops the events that do not match `predicate`.
    pub fn retain_events(&mut self, predicate: impl Fn(&Event) -> bool) {
        self.events.retain(|_, event| predicate(event));
    }
}
