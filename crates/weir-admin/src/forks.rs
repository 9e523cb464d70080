//! The heads that `weir branch protect` leaves as forks.

use std::time::{Duration, Instant};

use serde::Serialize;
use weir_format::Id;
use weir_lib::{
    ApiError, ApiResult, ErrorCode, HeadsQuery, HubClient, LogQuery, PageRequest, Queries,
};
use weir_node::NodeError;
use weir_protocol::{
    BranchRecord, BranchRequest, BranchResponse, HubAddress, LandingKind, LandingOutcome,
    LandingRequest,
};
use weir_sync::Release;

use super::directory::ClusterDirectory;
use super::membership::{call_hub_while_reachable, connect_as_admin};

const ADOPTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An open head of a protected branch, other than its tip.
#[derive(Serialize)]
pub(super) struct Fork {
    pub(super) id: Id,
    /// Why the leader has not landed it. It is `None` until the cluster is finalized.
    pub(super) reason: Option<String>,
}

/// Waits until the leader has tried to land each head of `branch`, and returns the tip and the forks.
pub(super) fn list_forks(
    cluster: &ClusterDirectory,
    hub: &HubAddress,
    branch: &str,
    timeout: Duration,
) -> ApiResult<(Option<Id>, Vec<Fork>)> {
    let deadline = Instant::now() + timeout;
    let config = &cluster.admin.client;
    let make_hub_error = || {
        ApiError::new(
            ErrorCode::Unavailable,
            format!("{} is unreachable", hub.name),
        )
    };
    let record = call_hub_while_reachable(config, hub, timeout, async |client| {
        loop {
            let response = client.ask_leader(BranchRequest::ConfirmTips).await?;
            let BranchResponse::ConfirmedTips(records) = response else {
                return Ok(None);
            };
            let record = records.into_iter().find(|record| record.branch == branch);
            if !record.as_ref().is_some_and(|record| record.is_adopting) {
                return Ok(record);
            }
            tokio::time::sleep(ADOPTION_POLL_INTERVAL).await;
        }
    })?
    .ok_or_else(make_hub_error)?;

    let Some(record) = record.filter(BranchRecord::is_protected) else {
        return Ok((None, Vec::new()));
    };
    let tip = record.get_tip();

    // A hub returns the leader's records before its queries read them.
    let client = connect_as_admin(cluster, hub)?;
    while !is_record_shown(&client, &record)? {
        if Instant::now() >= deadline {
            let message = format!(
                "{} does not show the newest tip of {branch:?} yet",
                hub.name
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        std::thread::sleep(ADOPTION_POLL_INTERVAL);
    }
    let query = HeadsQuery {
        branch: Some(branch.to_owned()),
        open: true,
        ..HeadsQuery::default()
    };
    let (mut ids, mut request) = (Vec::new(), PageRequest::default());
    loop {
        let page = client.list_heads(&query, &request)?;
        ids.extend(
            page.leaves
                .iter()
                .filter(|head| head.fork)
                .map(|head| head.id),
        );
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            break;
        }
    }
    if ids.is_empty() {
        return Ok((tip, Vec::new()));
    }
    let is_finalized = client.get_membership()?.is_finalized_at(Release::PREVIOUS);
    let timeout = deadline.saturating_duration_since(Instant::now());
    let forks = call_hub_while_reachable(config, hub, timeout, async |client| {
        let mut forks = Vec::new();
        for &id in &ids {
            let request = BranchRequest::Land(LandingRequest {
                source: id,
                branch: branch.to_owned(),
                message: None,
                limits: Default::default(),
                requested_by: None,
                kind: LandingKind::ForkQuery,
            });
            let mut reason = None;
            if is_finalized
                && let BranchResponse::Landing(LandingOutcome::Refused { message, .. }) =
                    client.ask_leader(request).await?
            {
                reason = Some(message);
            }
            forks.push(Fork { id, reason });
        }
        Ok::<_, NodeError>(forks)
    })?;
    Ok((tip, forks.ok_or_else(make_hub_error)?))
}

/// Returns whether the hub of `client` lists heads by the protected `record`, or by a later record of its branch.
fn is_record_shown(client: &HubClient, record: &BranchRecord) -> ApiResult<bool> {
    let branches = client.list_branches()?.branches;
    let Some(shown) = branches.iter().find(|shown| shown.name == record.branch) else {
        return Ok(false);
    };
    match (record.get_tip(), shown.tip) {
        // Without a tip, the policy decides whether a head is a fork.
        (None, None) => Ok(shown.allowed_tokens == record.policy.allowed_tokens()
            && shown.required_checks == record.policy.required_checks()),
        (None, Some(_)) => Ok(true),
        (Some(_), None) => Ok(false),
        (Some(tip), Some(shown_tip)) => {
            Ok(tip == shown_tip || is_ancestor(client, tip, shown_tip)?)
        }
    }
}

/// Returns whether `id`, which is visible on the hub of `client`, descends from `ancestor`.
fn is_ancestor(client: &HubClient, ancestor: Id, id: Id) -> ApiResult<bool> {
    let query = LogQuery {
        start: Some(ancestor),
        exclude: Some(id),
        ..LogQuery::default()
    };
    let request = PageRequest {
        limit: Some(1),
        cursor: None,
    };
    match client.list_manifests(&query, &request) {
        Ok(page) => Ok(page.manifests.is_empty()),
        Err(error) if matches!(error.code, ErrorCode::NotVisible | ErrorCode::UnknownId) => {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}
