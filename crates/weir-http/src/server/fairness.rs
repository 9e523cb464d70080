//! Counts each request towards its client's share of the hub. A client is a token and an IP address.

use std::cell::RefCell;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use weir_lib::ApiError;
use weir_node::NodeError;
use weir_node::fairness::{Client, JobPermit, PUSH_COST, REQUEST_COST};

use super::access::Caller;
use super::context::ServerContext;
use super::response::HttpResult;

/// The other side of a connection.
struct Peer {
    address: String,
    /// The client of the latest request, whose response may still be streaming.
    client: RefCell<Option<Arc<Client>>>,
}

tokio::task_local! {
    static PEER: Peer;
}

/// Runs `connection`, which serves the peer at the IP `address`.
pub(super) async fn serve_peer<T>(address: String, connection: impl Future<Output = T>) -> T {
    PEER.scope(
        Peer {
            address,
            client: RefCell::default(),
        },
        connection,
    )
    .await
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
    Ok(next.run(request).await)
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
