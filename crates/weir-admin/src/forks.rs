//! The heads that `weir branch protect` leaves as forks.

use std::time::{Duration, Instant};

use serde::Serialize;
use weir_format::Id;
use weir_lib::{ApiError, ApiResult, ErrorCode, HeadsQuery, PageRequest, Queries};
use weir_node::NodeError;
use weir_protocol::{
    BranchRequest, BranchResponse, HubAddress, LandingKind, LandingOutcome, LandingRequest,
};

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
    let tip = call_hub_while_reachable(config, hub, timeout, async |client| {
        loop {
            let response = client.ask_leader(BranchRequest::ConfirmTips).await?;
            let BranchResponse::ConfirmedTips(records) = response else {
                return Ok(None);
            };
            let record = records.iter().find(|record| record.branch == branch);
            if !record.is_some_and(|record| record.is_adopting) {
                return Ok(record.and_then(|record| record.get_tip()));
            }
            tokio::time::sleep(ADOPTION_POLL_INTERVAL).await;
        }
    })?
    .ok_or_else(make_hub_error)?;

    let client = connect_as_admin(cluster, hub)?;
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
    let is_finalized = client.get_membership()?.is_finalized();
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
