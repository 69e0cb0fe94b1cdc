//! Voids the run until the product has the state machine that this client needs.
use super::{Environment, Recorder, client::Role};
use gust_wire::{Node, Now};
pub(super) struct Revoker;
impl Revoker {
    pub fn new(_: &Environment, _: crate::workload::Party, _: u32, _: u64, _: Now) -> Self {
        Self
    }
}
impl Role for Revoker {
    fn get_node(&mut self) -> Option<&mut dyn Node> {
        None
    }
    fn advance(&mut self, _: Now, recorder: &mut Recorder) -> Option<i64> {
        recorder.record(
            0,
            gust_check::Record::Void {
                reason: "the revoker is unsupported".into(),
            },
        );
        None
    }
    fn is_finished(&self) -> bool {
        true
    }
}
