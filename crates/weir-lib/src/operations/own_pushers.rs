//! The `pushed_by` of a full leaf's own commits. Its feed brings that name only after the acknowledgement.

use std::collections::HashMap;
use std::time::Duration;

use weir_format::Id;

use crate::history::hub_queries::ask_hubs;
use crate::tree_state::unlanded::build_hub_context;
use crate::{ApiResult, Context, LogQuery, PageRequest, Queries, Session};

/// The most requests for one list. Each answers for a commit and its nearest ancestors.
const MAX_REQUEST_COUNT: usize = 4;

/// Asks a hub for each of the `pushers` that is `None`, and whose commit the session's token has pushed from this leaf.
/// It stays `None` if no hub answers.
pub(super) fn fill_own_pushers<'a>(
    pushers: impl IntoIterator<Item = (Id, &'a mut Option<String>)>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let (node, store) = (&session.leaf.node, session.leaf.queries.store());
    if store.is_scoped() {
        return Ok(());
    }
    let origin = node.get_identity().get_origin();
    let mut unnamed = Vec::new();
    for (id, pusher) in pushers {
        if pusher.is_none() && store.find_outbox_write(origin, id)?.is_some() {
            unnamed.push((id, pusher));
        }
    }
    // No hub need have a write that is not acknowledged, and a list must not wait for one while the leaf is offline.
    if unnamed.is_empty() || node.get_status()?.unacknowledged_count > 0 {
        return Ok(());
    }
    let hub_context = build_hub_context(context);
    for _ in 0..MAX_REQUEST_COUNT {
        let Some(&(start, _)) = unnamed.first() else {
            break;
        };
        let query = LogQuery {
            start: Some(start),
            ..LogQuery::default()
        };
        let request = PageRequest {
            limit: Some(unnamed.len()),
            cursor: None,
        };
        let Ok(page) = ask_hubs(session, &hub_context, Duration::ZERO, |hub| {
            hub.list_manifests(&query, &request)
        }) else {
            break;
        };
        let mut names = HashMap::<_, _>::from_iter(
            page.manifests
                .into_iter()
                .map(|manifest| (manifest.id, manifest.pushed_by)),
        );
        unnamed.retain_mut(|(id, pusher)| names.remove(id).map(|name| **pusher = name).is_none());
    }
    Ok(())
}
