//! Lets a test run client code on a virtual network, in virtual time and without a tokio runtime.
//!
//! Within [`run_on_host`], the clocks, [`crate::sleep`] and every new [`crate::Driver`] use the host in place of
//! the operating system.

use std::cell::RefCell;
use std::rc::Rc;

use gust_wire::{Command, Input, Instant, Now};

thread_local! {
    static CURRENT_HOST: RefCell<Option<Rc<dyn VirtualHost>>> = const { RefCell::new(None) };
}

/// The clocks and sockets of one virtual process. It polls its future again after each input and timer.
pub trait VirtualHost {
    /// Reads the clocks.
    fn now(&self) -> Now;
    /// Requests a poll at `deadline`. The request lasts until the next poll.
    fn set_timer(&self, deadline: Instant);
    /// Returns the number of a new port, which is a driver's namespace of connection IDs.
    fn open_port(&self) -> u64;
    /// Closes the connections of `port`.
    fn close_port(&self, port: u64);
    /// Executes a command of the node on `port`.
    fn execute_command(&self, port: u64, command: Command);
    /// Returns the next input for the node on `port`.
    fn poll_input(&self, port: u64) -> Option<Input>;
}

/// Calls `function` with `host` in place of the operating system.
pub fn run_on_host<T>(host: Rc<dyn VirtualHost>, function: impl FnOnce() -> T) -> T {
    let previous_host = CURRENT_HOST.replace(Some(host));
    let result = function();
    CURRENT_HOST.set(previous_host);
    result
}

pub(crate) fn get_current_host() -> Option<Rc<dyn VirtualHost>> {
    CURRENT_HOST.with_borrow(Clone::clone)
}

/// Closes its port when it is dropped.
pub(crate) struct VirtualPort(pub u64);

impl Drop for VirtualPort {
    fn drop(&mut self) {
        if let Some(host) = get_current_host() {
            host.close_port(self.0);
        }
    }
}
