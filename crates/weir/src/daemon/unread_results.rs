//! Keeps the record of an operation until the client has read its result from the socket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_lib::operations::OperationRecord;

use super::connection::{Connection, ReplyState};

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a client may take to read its result from a connection that the daemon has closed.
const CLOSED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request waits for a result of the same operation to be written.
const SEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The results that are sent, or being sent, and whose records still exist.
#[derive(Default)]
pub(crate) struct UnreadResults(Mutex<Vec<Arc<UnreadResult>>>);

struct UnreadResult {
    record: OperationRecord,
    connection: Arc<Connection>,
    /// Whether the record is deleted, or belongs to a retry. It is locked while the result is written.
    is_settled: Mutex<bool>,
}

impl UnreadResults {
    /// Calls `send_result`, and deletes `record` once the client has read all that it wrote.
    pub(crate) fn deliver_result(
        &self,
        record: OperationRecord,
        connection: &Arc<Connection>,
        send_result: impl FnOnce() -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let result = Arc::new(UnreadResult {
            record,
            connection: connection.clone(),
            is_settled: Mutex::new(false),
        });
        let mut is_settled = result.is_settled.lock();
        self.0.lock().push(result.clone());
        let send_outcome = send_result();
        *is_settled = send_outcome.is_err();
        drop(is_settled);
        result.wait_until_settled();
        self.0.lock().retain(|other| !Arc::ptr_eq(other, &result));
        send_outcome
    }

    /// Precedes a request with `record`, which is a new operation only if the previous result has been read.
    pub(crate) fn settle_record(&self, record: &OperationRecord) {
        let has_same_path =
            |result: &Arc<UnreadResult>| result.record.get_path() == record.get_path();
        let results: Vec<_> = self
            .0
            .lock()
            .extract_if(.., |result| has_same_path(result))
            .collect();
        for result in results {
            if let Some(mut is_settled) = result.is_settled.try_lock_for(SEND_TIMEOUT)
                && !std::mem::replace(&mut *is_settled, true)
            {
                result.remove_record_if_read();
            }
        }
    }
}

impl UnreadResult {
    /// No event tells a sender that its peer has read, so this polls.
    fn wait_until_settled(&self) {
        let mut interval = MIN_POLL_INTERVAL;
        let mut deadline = None;
        loop {
            let mut is_settled = self.is_settled.lock();
            if self.connection.is_disconnected() {
                deadline.get_or_insert(Instant::now() + CLOSED_CONNECTION_TIMEOUT);
            }
            if *is_settled
                || self.remove_record_if_read() != ReplyState::Unread
                || deadline.is_some_and(|deadline| Instant::now() >= deadline)
            {
                *is_settled = true;
                return;
            }
            drop(is_settled);
            std::thread::sleep(interval);
            interval = MAX_POLL_INTERVAL.min(interval * 2);
        }
    }

    fn remove_record_if_read(&self) -> ReplyState {
        let state = self.connection.get_reply_state();
        if state == ReplyState::Read
            && let Err(error) = self.record.acknowledge_outcome(None)
        {
            tracing::warn!(%error, "cannot delete the record of an operation");
        }
        state
    }
}
