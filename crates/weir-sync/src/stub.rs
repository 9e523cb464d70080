use crate::*;
use bytes::Bytes;
use weir_store::{RecoveryReport, Store, StoreError, StoreWriter};
/// A decoded frame whose records have been verified.
#[derive(Debug)]
pub struct Inbound(());
impl Inbound {
    /// Decodes a frame `body` and verifies its records. Call it off the state machine's thread.
    pub fn decode(store: &Store, body: Bytes) -> Self {
        todo!()
    }
    /// Reports a frame that could not be read, such as an oversized one. The sender is told, and disconnected.
    pub fn from_error(error: SyncError) -> Self {
        todo!()
    }
}
/// Work that blocks on the disk.
#[derive(Debug)]
pub struct Job(());
/// The result of a [`Job`].
#[derive(Debug)]
pub struct JobOutput(());
impl Job {
    /// Whether this is the group commit, whose latency matters most.
    pub fn is_flush(&self) -> bool {
        todo!()
    }
    /// Does the work.
    pub fn run(self) -> JobOutput {
        todo!()
    }
}
/// A hub.
pub struct Hub(());
impl Hub {
    /// Starts a hub on the two results of [`StoreWriter::open`].
    pub fn new(
        now: Time,
        options: HubOptions,
        writer: StoreWriter,
        recovery: &RecoveryReport,
    ) -> Result<Self, StoreError> {
        todo!()
    }
}
/// A leaf.
pub struct Leaf(());
impl Leaf {
    /// Starts a leaf.
    pub fn new(now: Time, options: LeafOptions, writer: StoreWriter) -> Result<Self, StoreError> {
        todo!()
    }
}
impl StateMachine for Hub {
    fn handle_input(&mut self, now: Time, input: Input) {
        todo!()
    }
    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>) {
        todo!()
    }
    fn get_next_timeout(&self) -> Time {
        todo!()
    }
    fn get_status(&self, now: Time) -> Status {
        todo!()
    }
    fn store(&self) -> &Store {
        todo!()
    }
    fn shared(&self) -> &SharedState {
        todo!()
    }
}
impl StateMachine for Leaf {
    fn handle_input(&mut self, now: Time, input: Input) {
        todo!()
    }
    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>) {
        todo!()
    }
    fn get_next_timeout(&self) -> Time {
        todo!()
    }
    fn get_status(&self, now: Time) -> Status {
        todo!()
    }
    fn store(&self) -> &Store {
        todo!()
    }
    fn shared(&self) -> &SharedState {
        todo!()
    }
}
