//! Counts each request towards its client's share of the hub. A client is a token and an IP address.

mod response_memory;

use std::cell::RefCell;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::{BoxError, Extension};
use tokio::sync::Notify;
use weir_lib::{ApiError, ErrorCode};
use weir_node::NodeError;
use weir_node::fairness::{Client, JobPermit, PUSH_COST, REQUEST_COST};

pub(super) use self::response_memory::ResponseMemory;
use self::response_memory::{attach_reservation, estimate_response_bytes};
use super::access::Caller;
use super::context::ServerContext;
use super::response::HttpResult;

/// The other side of a connection.
struct Peer {
    address: String,
    /// The client of the latest request, whose response may still be streaming.
    client: RefCell<Option<Arc<Client>>>,
    /// Ends the connection, because its client does not read a response whose memory others need.
    eviction: Arc<Notify>,
}

tokio::task_local! {
    static PEER: Peer;
}

/// Runs `connection`, which serves the peer at the IP `address`.
pub(super) async fn serve_peer(
    address: String,
    connection: impl Future<Output = hyper::Result<()>>,
) -> Result<(), BoxError> {
    let eviction = Arc::<Notify>::default();
    let peer = Peer {
        address,
        client: RefCell::default(),
        eviction: eviction.clone(),
    };
    tokio::select! {
        result = PEER.scope(peer, connection) => Ok(result?),
        () = eviction.notified() => Err("the client stalled in a response whose memory others need".into()),
    }
}

/// Delays an authenticated request while its client is over its share, and refuses it if that takes too long.
pub(super) async fn admit_request(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> HttpResult {
    let client = PEER.with(|peer| {
        let client = context.hub().get_client(&caller.token.name, &peer.address);
        peer.client.replace(Some(client.clone()));
        client
    });
    let cost = if request.method().is_safe() {
        REQUEST_COST
    } else {
        PUSH_COST
    };
    client
        .admit_request(cost)
        .await
        .map_err(|error| ApiError::from(NodeError::from(error)))?;
    match *request.method() {
        Method::GET => run_get_request(&context, request, next).await,
        _ => Ok(next.run(request).await),
    }
}

/// Returns the response to `request` once there is memory to hold it while the client reads.
async fn run_get_request(context: &ServerContext, request: Request, next: Next) -> HttpResult {
    let (parts, body) = request.into_parts();
    let response = (next.clone().run(Request::from_parts(parts.clone(), body))).await;
    let Some(byte_count) = estimate_response_bytes(&response) else {
        return Ok(response);
    };
    let (memory, eviction) = (
        context.response_memory(),
        PEER.with(|peer| peer.eviction.clone()),
    );
    if let Some(reservation) = memory.try_reserve_bytes(byte_count, &eviction) {
        return Ok(attach_reservation(response, reservation));
    }
    drop(response);
    let Some(reservation) = memory.reserve_bytes(byte_count, &eviction).await else {
        let name = context.hub().name();
        let message = format!("hub {name} is sending as many large responses as its memory holds");
        let error = ApiError::new(ErrorCode::Unavailable, message);
        return Err(error.with_hint("retry, here or at another hub").into());
    };
    let response = next.run(Request::from_parts(parts, Body::empty())).await;
    Ok(attach_reservation(response, reservation))
}

/// Returns the client of the request that this task serves, if that has passed [`admit_request`].
fn get_current_client() -> Option<Arc<Client>> {
    PEER.try_with(|peer| peer.client.borrow().clone()).ok()?
}

/// Waits until the current client, if there is one, may start a job.
pub(super) async fn admit_job() -> Option<JobPermit> {
    Some(get_current_client()?.admit_job().await)
}

/// Counts work for the current client, if there is one.
pub(super) fn charge_time(cost: std::time::Duration) {
    if let Some(client) = get_current_client() {
        client.charge_time(cost);
    }
}
