//! `pull`.

use serde::{Deserialize, Serialize};
use weir_node::PendingRequest;
use weir_protocol::BranchRequest;
use weir_sync::{NodeState, Request};

use super::{Access, Operation};
use crate::text::escape_text;
use crate::tree_state::verified_tips::VerifiedTips;
use crate::{ApiResult, Context, Session, VisibleSummary};

/// Waits until this leaf has all that its hub has now, and confirms the tips.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PullRequest {}

/// What a leaf holds after a download.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PullResult {
    /// The leaf's visible and deferred sets.
    #[serde(flatten)]
    pub summary: VisibleSummary,
    /// The hub that the leaf is connected to.
    pub hub: Option<String>,
    /// Whether the leaf follows a feed.
    pub state: NodeState,
    /// What last went wrong.
    pub detail: Option<String>,
    /// Whether the leaf shows every landing that was acknowledged before the pull (P6).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tips_confirmed: Option<bool>,
}

impl Operation for PullRequest {
    const NAME: &str = "pull";
    type Output = PullResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PullResult> {
        let leaf = session.leaf;
        let confirmation = begin_confirmation(session);
        leaf.pull(context, || Ok(()))?;
        if !leaf.node.get_config().scope.is_full() {
            let branch = session.get_tree_state(context)?.branch;
            if !leaf.is_followed(&branch)? {
                leaf.fetch_branch(&branch, context)?;
            }
        }
        let tips_confirmed = finish_confirmation(confirmation, session, context)?;
        let result = summarize_download(session, context)?;
        if leaf.node.store().is_scoped()
            && result.state == NodeState::Serving
            && let Err(error) = VerifiedTips::refresh(session, context)
        {
            tracing::warn!(%error, "cannot record the ancestry of the tips for .git");
        }
        Ok(PullResult {
            tips_confirmed: Some(tips_confirmed),
            ..result
        })
    }
}

/// Starts to confirm the tips, beside a download.
pub(super) fn begin_confirmation(session: &Session) -> PendingRequest {
    session
        .leaf
        .node
        .begin_request(Request::Branch(BranchRequest::ConfirmTips))
}

/// Returns whether a majority of the hubs has confirmed the tips that the leaf shows.
pub(super) fn finish_confirmation(
    confirmation: PendingRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    match session.leaf.finish_request(confirmation, context) {
        Ok(_) => Ok(true),
        Err(error) if error.retryable && !crate::leaf::is_caused_by_exchange(&error) => {
            context.report_notice(&escape_text(&format!(
                "the tips of protected branches may be outdated: {error}"
            )));
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

/// A hub that has lost its peers still answers a pull, so the result says whether the leaf may be stale.
pub(super) fn summarize_download(session: &Session, context: &Context) -> ApiResult<PullResult> {
    let summary = session.leaf.queries.get_summary();
    let status = session.leaf.node.get_status()?;
    if status.state != NodeState::Serving {
        let cause = status.detail.as_deref().unwrap_or("it has no feed");
        context.report_notice(&format!(
            "this leaf may lack recent commits: {}",
            escape_text(cause)
        ));
    }
    Ok(PullResult {
        summary,
        hub: status.hub,
        state: status.state,
        detail: status.detail,
        tips_confirmed: None,
    })
}
