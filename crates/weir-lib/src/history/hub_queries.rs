//! Questions about the history that a scoped leaf lacks.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use weir_format::Id;
use weir_node::ClientConfig;

use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, Leaf, Queries, Session};

const MAX_ASKED_HUB_COUNT: usize = 3;
/// How long a hub may be silent about a question that needs little work.
pub(crate) const HUB_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `query` on the leaf's own hub, and on others after a retryable error. Each may be silent for `default_timeout`,
/// or for its share of an explicit timeout if that is longer, but not past the end of that timeout.
pub(crate) fn ask_hubs<T>(
    session: &Session,
    context: &Context,
    default_timeout: Duration,
    query: impl Fn(&HubClient) -> ApiResult<T>,
) -> ApiResult<T> {
    ask_hubs_of(
        &build_query_config(session, context)?,
        context,
        default_timeout,
        query,
    )
}

/// Returns the manifest that `revision` means on the first hub of `config` that answers.
pub(crate) fn resolve_without_leaf(
    revision: &str,
    config: &ClientConfig,
    context: &Context,
) -> ApiResult<Id> {
    let mut config = config.clone();
    if let Some(token) = &context.environment.token {
        config.token.clone_from(token);
    }
    config.hubs.sort_by_cached_key(|hub| {
        (
            Some(&hub.name) != config.preferred_hub.as_ref(),
            rand::random::<u32>(),
        )
    });
    Ok(ask_hubs_of(&config, context, HUB_TIMEOUT, |hub| {
        hub.resolve_revision(revision)
    })?
    .id)
}

fn ask_hubs_of<T>(
    config: &ClientConfig,
    context: &Context,
    default_timeout: Duration,
    query: impl Fn(&HubClient) -> ApiResult<T>,
) -> ApiResult<T> {
    let mut result = Err(ApiError::new(
        ErrorCode::Unavailable,
        "this leaf knows no hub",
    ));
    for (index, hub) in config.hubs.iter().enumerate() {
        let mut timeout = default_timeout;
        if context.explicit_timeout.is_some() {
            let remaining_time = context.get_timeout();
            let share = remaining_time / (config.hubs.len() - index) as u32;
            timeout = timeout.max(share).min(remaining_time);
        }
        result = HubClient::connect(config, &hub.name, timeout).and_then(|client| query(&client));
        if !result.as_ref().is_err_and(|error| error.retryable) {
            break;
        }
    }
    result
}

/// Returns the leaf's configuration with the caller's token, and with the hubs to ask in order.
fn build_query_config(session: &Session, context: &Context) -> ApiResult<ClientConfig> {
    let mut config = build_leaf_query_config(session.leaf)?;
    if let Some(token) = &context.environment.token {
        config.token.clone_from(token);
    }
    Ok(config)
}

/// As [`build_query_config`], with the token of `leaf`.
pub(crate) fn build_leaf_query_config(leaf: &Leaf) -> ApiResult<ClientConfig> {
    let mut config = leaf.node.get_config();
    let own_hub = leaf.node.get_status()?.hub.or(config.preferred_hub.clone());
    config
        .hubs
        .sort_by_key(|hub| Some(&hub.name) != own_hub.as_ref());
    config.hubs.truncate(MAX_ASKED_HUB_COUNT);
    Ok(config)
}

/// Asks the hubs in the background which manifest `id` names. The receiver gets nothing if none tells.
pub(crate) fn start_id_lookup(
    id: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<Receiver<Id>> {
    let config = build_query_config(session, context)?;
    let (sender, receiver) = channel();
    // Without a thread there is no answer, as if no hub were in reach.
    let _ = std::thread::Builder::new().spawn(move || {
        let mut results = config.hubs.iter().map(|hub| {
            HubClient::connect(&config, &hub.name, HUB_TIMEOUT)
                .and_then(|client| client.resolve_revision(&id.to_string()))
        });
        if let Some(Ok(revision)) =
            results.find(|result| !result.as_ref().is_err_and(|error| error.retryable))
        {
            let _ = sender.send(revision.id);
        }
    });
    Ok(receiver)
}
