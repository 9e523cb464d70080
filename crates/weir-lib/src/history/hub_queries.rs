//! Questions about the history that a scoped leaf lacks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use weir_format::Id;
use weir_node::ClientConfig;
use weir_sync::HubAddress;

use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, Leaf, Queries, Session};

const MAX_ASKED_HUB_COUNT: usize = 3;
/// How long the first hub may be silent before the next one is dialled too. It doubles with each further hub.
const DIAL_DELAY: Duration = Duration::from_millis(350);
/// How long the last dials are awaited if a hub that may be outdated could answer.
const OUTDATED_HUB_DELAY: Duration = Duration::from_secs(1);
/// How long a hub may be silent about a question that needs little work.
pub(crate) const HUB_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs `query` on the leaf's own hub, and on others if that is silent, acknowledges no pushes or gives a retryable
/// error. Each may be silent for `default_timeout`, or for its share of an explicit timeout if that is longer, but not
/// past the end of that timeout.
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
    shuffle_hubs(&mut config, None, rand::random::<u64>());
    Ok(ask_hubs_of(&config, context, HUB_TIMEOUT, |hub| {
        hub.resolve_revision(revision)
    })?
    .id)
}

/// Puts `current_hub` first, or else the preferred one. Hubs that fail together are often neighbours in the list, so the
/// others follow in an order that `seed` gives.
fn shuffle_hubs(config: &mut ClientConfig, current_hub: Option<String>, seed: impl Hash) {
    let first_hub = current_hub.or(config.preferred_hub.clone());
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    config.hubs.sort_by_cached_key(|hub| {
        (
            Some(&hub.name) != first_hub.as_ref(),
            hasher.hash_one((&seed, &hub.name)),
        )
    });
}

/// A connection to a hub, and whether that hub acknowledges pushes.
type DialResult = ApiResult<(HubClient, bool)>;

fn dial_hub(
    config: &ClientConfig,
    hub: HubAddress,
    timeout: Duration,
    deadline: Option<Instant>,
) -> DialResult {
    let client = HubClient::connect_until(config, hub, timeout, deadline)?;
    match client.check_health() {
        Err(error) if error.code == ErrorCode::Timeout => Err(error),
        result => Ok((client, result.is_ok())),
    }
}

fn ask_hubs_of<T>(
    config: &ClientConfig,
    context: &Context,
    default_timeout: Duration,
    query: impl Fn(&HubClient) -> ApiResult<T>,
) -> ApiResult<T> {
    let deadline = context.get_deadline();
    let share_count = config.hubs.len().clamp(1, MAX_ASKED_HUB_COUNT) as u32;
    let timeout = match deadline {
        Some(_) => default_timeout.max(context.get_timeout() / share_count),
        None => default_timeout,
    };
    let is_final = |result: &ApiResult<T>| !result.as_ref().is_err_and(|error| error.retryable);
    let mut result = Err(ApiError::new(
        ErrorCode::Unavailable,
        "this leaf knows no hub",
    ));
    let (sender, receiver) = channel();
    let (mut hubs, mut outdated_clients) = (config.hubs.iter(), Vec::new());
    let (mut dial_count, mut asked_count, mut delay) = (0, 0, DIAL_DELAY);
    while asked_count < MAX_ASKED_HUB_COUNT {
        if let Some(hub) = hubs.next().cloned() {
            let (config, sender) = (config.clone(), sender.clone());
            std::thread::Builder::new().spawn(move || {
                sender
                    .send(dial_hub(&config, hub, timeout, deadline))
                    .is_ok()
            })?;
            dial_count += 1;
        }
        let wait_time = match (hubs.len(), outdated_clients.is_empty()) {
            (0, _) if dial_count == 0 => break,
            (0, true) => Duration::MAX,
            (0, false) => OUTDATED_HUB_DELAY.min(context.get_timeout() / 2),
            _ => delay.min(context.get_timeout() / 2),
        };
        let Ok(dial_result) = receiver.recv_timeout(wait_time) else {
            if hubs.len() == 0 {
                break;
            }
            delay = delay.saturating_mul(2);
            continue;
        };
        dial_count -= 1;
        result = match dial_result {
            Ok((client, true)) => {
                asked_count += 1;
                query(&client)
            }
            Ok((client, false)) => {
                outdated_clients.push(client);
                continue;
            }
            Err(error) => Err(error),
        };
        if is_final(&result) {
            return result;
        }
    }
    // The retryable error of a healthy hub is no reason to take an older answer.
    if asked_count > 0 {
        return result;
    }
    for client in outdated_clients.iter().take(MAX_ASKED_HUB_COUNT) {
        result = query(client);
        if is_final(&result) {
            context.report_notice(&format!(
                "the answer of {} may be outdated: no hub that acknowledges pushes is in reach",
                client.get_name()
            ));
            break;
        }
    }
    result
}

/// Returns the leaf's configuration with the caller's token, and with the hubs to ask in order.
fn build_query_config(session: &Session, context: &Context) -> ApiResult<ClientConfig> {
    let mut config = build_ordered_config(session.leaf)?;
    if let Some(token) = &context.environment.token {
        config.token.clone_from(token);
    }
    Ok(config)
}

fn build_ordered_config(leaf: &Leaf) -> ApiResult<ClientConfig> {
    let mut config = leaf.node.get_config();
    // A cursor of the timeline is valid only on the hub that gave it, so each of a leaf's queries has the same order.
    shuffle_hubs(&mut config, leaf.node.get_status()?.hub, &leaf.directory);
    Ok(config)
}

/// Returns the configuration of `leaf` with the first few hubs to ask.
pub(crate) fn build_leaf_query_config(leaf: &Leaf) -> ApiResult<ClientConfig> {
    let mut config = build_ordered_config(leaf)?;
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
        let mut results = config.hubs.iter().take(MAX_ASKED_HUB_COUNT).map(|hub| {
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
