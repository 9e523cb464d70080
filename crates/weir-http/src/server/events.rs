//! Newly visible manifests, the new tips of a branch, or new check results, as server-sent events.
//!
//! A stream is a position and nothing else. A slow client falls behind and reads from the store, so
//! no queue grows and no event is dropped.

use std::fmt::Display;
use std::io::Write;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries, TimelinePosition};
use weir_protocol::BranchRequest;
use weir_sync::NodeState;

use super::branch_events::{BranchPosition, create_cursor_error};
use super::check_events::CheckPosition;
use super::context::ServerContext;
use super::request::{Parameters, deserialize_flag};
use super::response::{HttpResult, create_response};

/// The most events in one write.
const EVENT_BATCH_SIZE: usize = 256;
/// A write of a branch's events ends at about this size.
const EVENT_BATCH_BYTES: usize = 64 << 10;
/// The longest silence. A comment then keeps proxies from closing the connection.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// An isolation shorter than this ends no stream, since it is usually a burst of load.
const ISOLATION_TIMEOUT: Duration = Duration::from_millis(2500);
/// How long a branch cursor that the hub lacks waits for confirmed tips.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventParameters {
    cursor: Option<String>,
    branch: Option<String>,
    #[serde(default, deserialize_with = "deserialize_flag")]
    checks: bool,
}

/// `GET /v1/events`
pub(super) async fn stream_events(
    State(context): State<ServerContext>,
    Parameters(EventParameters {
        cursor,
        branch,
        checks,
    }): Parameters<EventParameters>,
    headers: HeaderMap,
) -> HttpResult {
    // A reconnecting EventSource repeats its first URL, so the header is the later position.
    let last_event_id = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()).into());
    let cursor = last_event_id.or(cursor);
    let visible_count = context.hub().subscribe_visible_count();
    let (position, cursor) = match (checks, &branch) {
        (false, _) => resolve_cursor(&context, branch, cursor).await?,
        (true, None) => {
            let open =
                move |queries: &LocalQueries| CheckPosition::open(queries, cursor.as_deref());
            let (position, cursor) = context.run_blocking(open).await?;
            (Position::Checks(position), cursor)
        }
        (true, Some(_)) => {
            let message = "`checks` and `branch` select different streams";
            return Err(ApiError::new(ErrorCode::InvalidInput, message)
                .with_hint("open one stream for each")
                .into());
        }
    };
    require_event_source(&context, &position).await?;

    let mut ready_event = Vec::new();
    write_event(
        &mut ready_event,
        "ready",
        cursor,
        &serde_json::json!({"hub": context.hub().name()}),
    );
    let subscription = Subscription {
        context,
        visible_count,
        position,
    };
    let events = stream::try_unfold(subscription, async |subscription| {
        ApiResult::Ok(Some(subscription.read_events().await?))
    });
    let body = Body::from_stream(stream::iter([Ok(Bytes::from(ready_event))]).chain(events));
    Ok(create_response("text/event-stream", body))
}

/// Runs [`find_start_position`]. A branch's cursor that the hub lacks although it shows the confirmed tips is invalid.
async fn resolve_cursor(
    context: &ServerContext,
    branch: Option<String>,
    cursor: Option<String>,
) -> ApiResult<(Position, String)> {
    let find_position = || {
        let (branch, cursor) = (branch.clone(), cursor.clone());
        context.run_blocking(move |queries| find_start_position(queries, branch, cursor.as_deref()))
    };
    let result = find_position().await;
    let cursor_id = cursor.as_deref().and_then(|cursor| cursor.parse().ok());
    let (Some(name), Some(id), Err(error)) = (&branch, cursor_id, &result) else {
        return result;
    };
    let confirm_tips = || {
        context
            .hub()
            .ask_leader(BranchRequest::ConfirmTips, CONFIRMATION_TIMEOUT)
    };
    if error.code != ErrorCode::Unavailable || confirm_tips().await.is_err() {
        return result;
    }
    if !context
        .run_blocking(move |queries| Ok(queries.store().is_visible(id)?))
        .await?
    {
        return Err(create_cursor_error(&id.to_string(), name));
    }
    find_position().await
}

/// Fails if the hub has no event after `position` and cannot receive one, so that the client moves to another hub.
async fn require_event_source(context: &ServerContext, position: &Position) -> ApiResult<()> {
    let start_time = tokio::time::Instant::now();
    loop {
        let cause = match context.hub().shared().get_state() {
            NodeState::DiskFull => Some("its disk is full"),
            NodeState::Isolated => {
                (start_time.elapsed() >= ISOLATION_TIMEOUT).then_some("it has lost its peers")
            }
            _ if context.hub().check_stall().is_err() => Some("it is waiting for its disk"),
            _ if !matches!(position, Position::Timeline(_))
                && context.hub().shared().is_in_minority() =>
            {
                (start_time.elapsed() >= ISOLATION_TIMEOUT)
                    .then_some("it reaches no majority of the voters")
            }
            _ => return Ok(()),
        };
        if position.may_have_events(context.queries())? {
            return Ok(());
        }
        if let Some(cause) = cause {
            let message = format!("{} gets no new events: {cause}", context.hub().name());
            return Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint("retry at another hub")
            );
        }
        tokio::time::sleep(STATE_POLL_INTERVAL).await;
    }
}

enum Position {
    Timeline(TimelinePosition),
    Branch(BranchPosition),
    Checks(CheckPosition),
}

/// Also returns the position as a cursor.
fn find_start_position(
    queries: &LocalQueries,
    branch: Option<String>,
    cursor: Option<&str>,
) -> ApiResult<(Position, String)> {
    if let Some(branch) = branch {
        let (position, cursor) = BranchPosition::open(queries, branch, cursor)?;
        return Ok((Position::Branch(position), cursor));
    }
    let position = match cursor {
        None => queries.get_timeline_end()?,
        Some(super::branch_events::START_CURSOR) => TimelinePosition::default(),
        Some(cursor) => cursor.parse()?,
    };
    queries.check_timeline_position(position)?;
    Ok((Position::Timeline(position), position.to_string()))
}

impl Position {
    /// It reads only memory.
    fn may_have_events(&self, queries: &LocalQueries) -> ApiResult<bool> {
        match self {
            Self::Timeline(position) => {
                Ok(queries.store().get_visible_count() > position.ordinal())
            }
            Self::Branch(position) => position.may_have_next(queries),
            Self::Checks(position) => position.may_have_next(queries),
        }
    }

    /// Encodes the next events, and moves past them.
    fn encode_events(&mut self, queries: &LocalQueries) -> ApiResult<Bytes> {
        let mut text = Vec::new();
        match self {
            Self::Timeline(position) => {
                for (next_position, record) in queries.list_events(*position, EVENT_BATCH_SIZE)? {
                    write_event(&mut text, "manifest", next_position, &record);
                    *position = next_position;
                }
            }
            Self::Checks(position) => {
                for _ in 0..EVENT_BATCH_SIZE {
                    let Some(events) = position.take_page(queries)? else {
                        break;
                    };
                    for (cursor, event) in events {
                        write_event(&mut text, "check", cursor, &event);
                    }
                    if text.len() >= EVENT_BATCH_BYTES {
                        break;
                    }
                }
            }
            Self::Branch(position) => {
                while text.len() < EVENT_BATCH_BYTES
                    && let Some(id) = position.take_next(queries)?
                {
                    write_event(&mut text, "manifest", id, &queries.describe_manifest(id)?);
                }
            }
        }
        Ok(text.into())
    }
}

struct Subscription {
    context: ServerContext,
    /// It is notified whenever a manifest becomes visible or a tip moves.
    visible_count: watch::Receiver<u64>,
    position: Position,
}

impl Subscription {
    /// Waits for the next events, or for the time of a keep-alive comment. An error ends the stream.
    async fn read_events(mut self) -> ApiResult<(Bytes, Self)> {
        let context = self.context.clone();
        // After an error, the read below reports it.
        let has_events = self.visible_count.wait_for(|_| {
            self.position
                .may_have_events(context.queries())
                .unwrap_or(true)
        });
        let is_idle = !tokio::time::timeout(KEEP_ALIVE_INTERVAL, has_events)
            .await
            .is_ok_and(|count| count.is_ok());
        context.check_caught_up()?;
        if is_idle {
            require_event_source(&context, &self.position).await?;
            return Ok((Bytes::from_static(b": keep-alive\n\n"), self));
        }
        context
            .run_blocking(move |queries| Ok((self.position.encode_events(queries)?, self)))
            .await
    }
}

/// JSON escapes line breaks, so a user's text cannot end the `data` line.
fn write_event(output: &mut Vec<u8>, name: &str, cursor: impl Display, data: &impl Serialize) {
    let data = serde_json::to_string(data).expect("records serialize to JSON");
    write!(output, "event: {name}\nid: {cursor}\ndata: {data}\n\n")
        .expect("writing to a vector succeeds");
}
