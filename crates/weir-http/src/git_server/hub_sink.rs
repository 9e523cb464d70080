//! Writes to the hubs, from which the leaf receives the records like any others.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use weir_format::{Artifact, Kind, Lane, Manifest, Record};
use weir_history::{HistoryError, RecordGrouper, RecordSink};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_protocol::{Action, Token};

use super::ServedLeaf;
use super::branch_locks::BranchLocks;
use super::hub_session::HubSession;

const MAX_GROUP_CONTENT_BYTES: usize = 16 << 20;
const MAX_GROUP_PAYLOAD_BYTES: usize = 1 << 20;

pub(super) struct HubSink<'a> {
    session: &'a HubSession<'a>,
    leaf: &'a dyn ServedLeaf,
    /// They are renewed before each write.
    locks: Option<&'a BranchLocks<'a>>,
    grouper: Mutex<RecordGrouper>,
    has_sent_manifests: AtomicBool,
    confined_token: Option<Token>,
}

impl<'a> HubSink<'a> {
    pub(super) fn new(
        session: &'a HubSession<'a>,
        leaf: &'a dyn ServedLeaf,
        locks: Option<&'a BranchLocks<'a>>,
    ) -> Self {
        Self {
            session,
            leaf,
            locks,
            grouper: RecordGrouper::new(MAX_GROUP_CONTENT_BYTES, MAX_GROUP_PAYLOAD_BYTES).into(),
            has_sent_manifests: AtomicBool::new(false),
            confined_token: session.find_confined_token(),
        }
    }

    /// Returns whether a manifest may have reached a hub, or may still reach one.
    pub(super) fn has_sent_manifests(&self) -> bool {
        self.has_sent_manifests.load(Ordering::Relaxed)
    }

    fn send_group(&self, group: Option<Vec<Record>>, lane: Lane) -> Result<(), HistoryError> {
        group
            .map_or(Ok(()), |records| self.send_records(&records, lane))
            .map_err(|error| HistoryError::Storage(error.into()))
    }

    fn send_records(&self, records: &[Record], lane: Lane) -> ApiResult<()> {
        let manifests = records
            .iter()
            .filter(|record| record.kind == Kind::Manifest);
        let ids = Vec::from_iter(manifests.map(|record| record.id));
        self.session.push_records(records, lane, || {
            self.locks.map_or(Ok(()), BranchLocks::renew)?;
            self.has_sent_manifests
                .fetch_or(!ids.is_empty(), Ordering::Relaxed);
            Ok(())
        })?;
        self.leaf.wait_until_visible(&ids)
    }
}

/// The grouper stays locked while a group is sent, so that a delta never overtakes its base.
impl RecordSink for HubSink<'_> {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.add_record(record), Lane::Bulk)
    }

    /// A manifest that the hubs would refuse fails the push before its group is sent.
    fn write_manifest(&self, manifest: &Manifest) -> Result<(), HistoryError> {
        if let Some(token) = &self.confined_token
            && let Err(error) = token.authorize(Action::from_header(manifest.header()))
            && self
                .leaf
                .get_bridge()
                .history
                .read_manifest(manifest.id())
                .is_err()
        {
            weir_sync::log_refusal(Some(&token.name), &error);
            let message = format!("{error}; push new commits to one of those first");
            return Err(HistoryError::Storage(
                ApiError::new(ErrorCode::Forbidden, message).into(),
            ));
        }
        self.write_record(Record::from_artifact(&Artifact::Manifest(manifest.clone())))
    }

    fn flush(&self) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.take_group(), Lane::Small)
    }
}
