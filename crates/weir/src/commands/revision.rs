//! Turning a `REV` argument into a visible manifest.

use weir_api::{ApiError, ApiResult, ErrorCode, Queries, Revision};
use weir_format::Id;
use weir_node::Connectivity;

use crate::context::Context;
use crate::leaf::Session;
use crate::output::escape_text;

/// Names the checked-out manifest, unless a branch has this name.
pub const CURRENT_REVISION: &str = "HEAD";

/// Resolves `text` without waiting, with a notice if it is a branch that has several open heads.
pub fn resolve_revision(
    text: &str,
    queries: &dyn Queries,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let revision = match queries.resolve_revision(text) {
        Err(error) if error.code == ErrorCode::NotFound && text == CURRENT_REVISION => {
            Revision { id: require_current_id(session, context)?, head_count: None }
        }
        result => result?,
    };
    if let Some(head_count) = revision.head_count {
        context.print_notice(&format!(
            "notice: {} has {head_count} open heads; using the newest, {:.12}",
            escape_text(text),
            revision.id
        ));
    }
    Ok(revision)
}

/// Resolves `text` on this leaf. A full id that is not visible yet is waited for, within the timeout.
pub fn wait_for_revision(text: &str, session: &Session, context: &Context) -> ApiResult<Revision> {
    match text.parse() {
        Ok(id) => session.leaf.wait_until_visible(id, context).map(|()| Revision { id, head_count: None }),
        Err(_) => {
            resolve_revision(text, &session.leaf.queries, session, context).map_err(|error| {
                match error.code {
                ErrorCode::NotFound if !session.leaf.node.get_config().scope.is_full() => error.with_hint(
                    "if it is a branch outside this leaf's scope, run `weir scope widen --branch NAME`",
                ),
                ErrorCode::NotFound if session.leaf.connectivity != Connectivity::Daemon => error.with_hint(
                    "no daemon is running, so run `weir pull` first; `weir leaves` lists the branches",
                ),
                _ => error,
            }
            })
        }
    }
}

/// Returns the checked-out manifest, or fails if the working tree has none yet.
pub fn require_current_id(session: &Session, context: &Context) -> ApiResult<Id> {
    session.get_current_id(context)?.ok_or_else(|| {
        ApiError::new(ErrorCode::InvalidState, "this working tree has no revision checked out")
            .with_hint("run `weir checkout REV`, or `weir commit -m MESSAGE` in a new repository")
    })
}
