//! A push: its commits go to the hubs, and then its landings and tags to their leader.

use std::fs::File;

use parking_lot::Mutex;
use weir_format::{Id, Kind, Lane, Record};
use weir_git::{PushRequest, RefChange, RefOutcome, Warning};
use weir_history::{HistoryError, RecordGrouper, RecordSink};
use weir_lib::operations::push::LandingRecord;
use weir_lib::operations::tag::CreateTagResult;
use weir_lib::{ApiError, ApiResult};
use weir_protocol::{
    BranchRequest, BranchResponse, LandingOutcome, LandingRequest, RefusalReason, Tag,
};

use super::hub_session::HubSession;
use super::{GitServer, ServedLeaf};

const MAX_GROUP_CONTENT_BYTES: usize = 16 << 20;
const MAX_GROUP_PAYLOAD_BYTES: usize = 1 << 20;

/// Carries out the push in `body`, and returns its report.
pub(super) fn receive_push(
    server: &GitServer,
    session: &HubSession<'_>,
    mut body: File,
) -> ApiResult<Vec<u8>> {
    let request = PushRequest::read(&mut body)?;
    if request.updates.is_empty() {
        return Ok(Vec::new());
    }
    let sink = HubSink {
        session,
        leaf: &*server.leaf,
        grouper: RecordGrouper::new(MAX_GROUP_CONTENT_BYTES, MAX_GROUP_PAYLOAD_BYTES).into(),
    };
    let push =
        match server
            .mirror
            .import_push(&server.leaf.get_bridge(), &request.updates, body, &sink)
        {
            Ok(push) => push,
            // git prints the reason for a ref, but not the body of an error response.
            Err(error) => {
                let outcomes = vec![Err(describe_error(error.into())); request.updates.len()];
                return Ok(request.encode_report(&outcomes, &[]));
            }
        };
    let mut messages = Vec::new();
    for Warning { name, message, .. } in push.warnings {
        messages.push(format!("warning: {name}: {message}"));
    }
    let mut outcomes = Vec::new();
    for (update, change) in request.updates.iter().zip(push.changes) {
        let outcome = match change {
            RefChange::Finished => Ok(()),
            RefChange::Landing { branch, sources } => {
                land_commit(session, &branch, &sources).map(|message| messages.push(message))
            }
            RefChange::Tag(tag) => create_tag(session, tag),
            RefChange::Refused(reason) => Err(reason),
        };
        tracing::info!(
            name = update.name,
            new_id = update.new_id,
            ?outcome,
            "git push"
        );
        outcomes.push(outcome);
    }
    Ok(request.encode_report(&outcomes, &messages))
}

/// Lands the first of `sources` whose checks are not pending, and describes the outcome.
fn land_commit(session: &HubSession<'_>, branch: &str, sources: &[Id]) -> Result<String, String> {
    let mut pending_reason = String::new();
    for &source in sources {
        let request = LandingRequest {
            source,
            branch: branch.to_owned(),
            message: None,
            requested_by: None,
        };
        let outcome = match session
            .ask_leader(&BranchRequest::Land(request))
            .map_err(describe_error)?
        {
            BranchResponse::Landing(outcome) => outcome,
            response => unreachable!("a landing was answered with {response:?}"),
        };
        match outcome {
            LandingOutcome::Landed {
                already_landed: true,
                ..
            } => {
                return Ok(format!(
                    "{branch} already contains this commit, and never moves back"
                ));
            }
            LandingOutcome::Landed { id, .. } if id == source => {
                return Ok(format!("landed on {branch} as {id:.12}"));
            }
            LandingOutcome::Landed { id, .. } => {
                return Ok(format!(
                    "landed on {branch} with the merge {id:.12}, which `git pull` fetches"
                ));
            }
            LandingOutcome::Refused {
                reason: RefusalReason::ChecksPending,
                message,
            } => {
                pending_reason =
                    format!("{message}; the commit is stored, so push again when they have passed");
            }
            outcome => {
                let record = LandingRecord::from_result(source, branch.to_owned(), Ok(outcome));
                return Err(record.reason.unwrap_or_default());
            }
        }
    }
    Err(pending_reason)
}

fn create_tag(session: &HubSession<'_>, tag: Tag) -> RefOutcome {
    let response = session.ask_leader(&BranchRequest::CreateTags(vec![tag.clone()]));
    let result = response.and_then(|response| CreateTagResult::from_response(tag, response));
    result.map(drop).map_err(describe_error)
}

fn describe_error(error: ApiError) -> String {
    if error.retryable {
        format!("not confirmed, so push again: {}", error.message)
    } else {
        error.message
    }
}

/// Writes to the hubs, from which the leaf receives the records like any others.
struct HubSink<'a> {
    session: &'a HubSession<'a>,
    leaf: &'a dyn ServedLeaf,
    grouper: Mutex<RecordGrouper>,
}

impl HubSink<'_> {
    fn send_group(&self, group: Option<Vec<Record>>, lane: Lane) -> Result<(), HistoryError> {
        let Some(records) = group else {
            return Ok(());
        };
        let manifests = records
            .iter()
            .filter(|record| record.kind == Kind::Manifest);
        let ids = Vec::from_iter(manifests.map(|record| record.id));
        self.session
            .push_records(&records, lane)
            .and_then(|()| self.leaf.wait_until_visible(&ids))
            .map_err(|error| HistoryError::Storage(error.into()))
    }
}

/// The grouper stays locked while a group is sent, so that a delta never overtakes its base.
impl RecordSink for HubSink<'_> {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.add_record(record), Lane::Bulk)
    }

    fn flush(&self) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.take_group(), Lane::Small)
    }
}
