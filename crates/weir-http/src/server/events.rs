//! Newly visible manifests as server-sent events.
//!
//! A stream is a position in the timeline and nothing else. A slow client falls behind and reads from the store, so
//! no queue grows and no event is dropped.

use std::io::Write;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use weir_api::{ApiResult, LocalQueries, TimelinePosition};

use super::access::Caller;
use super::context::Context;
use super::request::Parameters;
use super::response::{HttpResult, create_response};

/// The most events in one write.
const EVENT_BATCH_SIZE: usize = 256;
/// The longest silence. A comment then keeps proxies from closing the connection.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventParameters {
    cursor: Option<String>,
}

/// `GET /v1/events`
pub async fn stream_events(
    State(context): State<Context>,
    Extension(caller): Extension<Caller>,
    Parameters(EventParameters { cursor }): Parameters<EventParameters>,
    headers: HeaderMap,
) -> HttpResult {
    // A reconnecting EventSource repeats its first URL, so the header is the later position.
    let last_event_id = headers
        .get("last-event-id")
        .map(|value| String::from_utf8_lossy(value.as_bytes()).into());
    let cursor = last_event_id.or(cursor);
    let visible_count = context.hub().subscribe_visible_count();
    let position = context
        .run_blocking(move |queries| find_start_position(queries, cursor.as_deref()))
        .await?;

    let mut ready_event = Vec::new();
    write_event(
        &mut ready_event,
        "ready",
        position,
        &serde_json::json!({"hub": context.hub().name()}),
    );
    let subscription = Subscription {
        context,
        caller,
        visible_count,
        position,
    };
    let events = stream::try_unfold(subscription, async |mut subscription| {
        ApiResult::Ok(Some((subscription.read_events().await?, subscription)))
    });
    let body = Body::from_stream(stream::iter([Ok(Bytes::from(ready_event))]).chain(events));
    Ok(create_response("text/event-stream", body))
}

fn find_start_position(
    queries: &LocalQueries,
    cursor: Option<&str>,
) -> ApiResult<TimelinePosition> {
    let position = match cursor {
        None => queries.get_timeline_end()?,
        Some("start") => TimelinePosition::default(),
        Some(cursor) => cursor.parse()?,
    };
    queries.check_timeline_position(position)?;
    Ok(position)
}

struct Subscription {
    context: Context,
    caller: Caller,
    visible_count: watch::Receiver<u64>,
    position: TimelinePosition,
}

impl Subscription {
    /// Waits for the next events, or for the time of a keep-alive comment. An error ends the stream.
    async fn read_events(&mut self) -> ApiResult<Bytes> {
        let position = self.position;
        let has_events = self
            .visible_count
            .wait_for(|&count| count > position.ordinal());
        let is_idle = !tokio::time::timeout(KEEP_ALIVE_INTERVAL, has_events)
            .await
            .is_ok_and(|count| count.is_ok());
        self.context.authenticate_token(&self.caller.secret)?;
        self.context.check_caught_up()?;
        if is_idle {
            return Ok(Bytes::from_static(b": keep-alive\n\n"));
        }
        let encode_events = move |queries: &LocalQueries| {
            let (mut text, mut end_position) = (Vec::new(), position);
            for (position, record) in queries.list_events(position, EVENT_BATCH_SIZE)? {
                write_event(&mut text, "manifest", position, &record);
                end_position = position;
            }
            Ok((text, end_position))
        };
        let text;
        (text, self.position) = self.context.run_blocking(encode_events).await?;
        Ok(text.into())
    }
}

/// JSON escapes line breaks, so a user's text cannot end the `data` line.
fn write_event(
    output: &mut Vec<u8>,
    name: &str,
    position: TimelinePosition,
    data: &impl Serialize,
) {
    let data = serde_json::to_string(data).expect("records serialize to JSON");
    write!(output, "event: {name}\nid: {position}\ndata: {data}\n\n")
        .expect("writing to a vector succeeds");
}
