//! `pull`.

use serde::{Deserialize, Serialize};
use weir_sync::NodeState;

use super::{Access, Operation};
use crate::text::escape_text;
use crate::{ApiResult, Context, Session, VisibleSummary};

/// Waits until this leaf has all that its hub has now.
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
}

impl Operation for PullRequest {
    const NAME: &str = "pull";
    type Output = PullResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PullResult> {
        session.leaf.pull(context, || Ok(()))?;
        summarize_download(session, context)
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
    })
}
