//! The HTTPS server of `git serve`. docs/reference/git-server.md describes it.

mod advertisement;
mod bodies;
mod branch_locks;
mod hub_session;
mod hub_sink;
mod lfs;
mod old_uploads;
mod push;
mod routes;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use weir_format::Id;
use weir_git::{Bridge, Mirror};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::ClientConfig;
use weir_node::https::HttpsListener;

use self::hub_session::HubSession;
use self::old_uploads::OldUploads;
use crate::server::{convert_join_error, serve_connection};

/// The pause between exports of the tips. A client's request does not wait for it, but exports what remains.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const REPACK_INTERVAL: Duration = Duration::from_secs(2);
/// The further pause after a failed export or repack. It doubles, since an attempt may fill the disk that the leaf uses.
const MIN_FAILURE_DELAY: Duration = Duration::from_secs(2);
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(60);

/// The leaf that a [`GitServer`] mirrors. Its methods block.
pub trait ServedLeaf: Send + Sync {
    /// Returns its repository.
    fn get_bridge(&self) -> Bridge<'_>;
    /// Returns its configuration, with the current hubs.
    fn get_config(&self) -> ApiResult<ClientConfig>;
    /// Waits briefly until it has all that its hub has. Fails unless a majority of the hubs has confirmed its tips.
    fn pull(&self) -> ApiResult<()>;
    /// Waits briefly until two hubs hold all that it has written itself.
    fn wait_until_acknowledged(&self) -> ApiResult<()>;
    /// Returns those of the heads `ids` that a push may have written without recording them in its lock.
    fn select_unrecorded_heads(&self, ids: &[Id]) -> ApiResult<Vec<Id>>;
    /// Waits until it shows the manifests `ids`.
    fn wait_until_visible(&self, ids: &[Id]) -> ApiResult<()>;
}

/// Serves a leaf to git clients.
pub struct GitServer {
    leaf: Box<dyn ServedLeaf>,
    mirror: Mirror,
    hub_index: AtomicUsize,
    old_uploads: OldUploads,
}

impl GitServer {
    /// Opens or creates the mirror of `leaf` in `directory`, and makes it current.
    pub fn open(
        leaf: Box<dyn ServedLeaf>,
        directory: &Path,
        object_format: Option<weir_git::ObjectFormat>,
    ) -> ApiResult<Self> {
        let mirror = Mirror::open(&leaf.get_bridge(), directory, object_format)?;
        let hub_index = AtomicUsize::new(std::process::id() as usize);
        let server = Self {
            old_uploads: OldUploads::open(mirror.lfs_store())?,
            leaf,
            mirror,
            hub_index,
        };
        tracing::info!("updating the git mirror; the first start exports the whole history");
        if let Err(error) = server.leaf.pull() {
            tracing::warn!(%error, "the git mirror may be outdated");
        }
        server.mirror.update(&server.leaf.get_bridge())?;
        server.mirror.compress_first_export()?;
        Ok(server)
    }

    /// Sends the Git LFS uploads that an earlier release kept only in the mirror to the hubs, with the leaf's token.
    /// Pushes send what remains. It blocks, and needs the context of a runtime.
    pub fn send_old_uploads(&self) {
        if self.old_uploads.is_empty() {
            return;
        }
        tracing::info!("sending the Git LFS objects of the mirror to the hubs");
        let session = self
            .leaf
            .get_config()
            .and_then(|config| HubSession::open(config, &self.hub_index));
        if let Ok(session) = session {
            self.old_uploads.send_objects(self, &session, None);
        }
        if !self.old_uploads.is_empty() {
            tracing::warn!(
                "the mirror may have the only copy of Git LFS objects; keep it until pushes, or a start with a token that may write, have sent them to the hubs"
            );
        }
    }

    /// Answers the clients of `listener`, and keeps the mirror current, until the future is dropped.
    pub async fn serve(self, listener: HttpsListener) {
        let server = Arc::new(self);
        let router = routes::create_router(server.clone());
        tokio::join!(
            listener.accept_connections(move |stream| serve_connection(
                router.clone(),
                stream,
                Arc::default(),
                std::time::Instant::now()
            )),
            server.repeat_job(UPDATE_INTERVAL, |server| server
                .mirror
                .update(&server.leaf.get_bridge())),
            server.repeat_job(REPACK_INTERVAL, |server| server.mirror.repack()),
        );
    }

    async fn repeat_job(
        self: &Arc<Self>,
        interval: Duration,
        job: fn(&Self) -> weir_git::Result<()>,
    ) {
        let mut failure_delay = MIN_FAILURE_DELAY;
        loop {
            tokio::time::sleep(interval).await;
            if let Err(error) = self.run_blocking(move |server| Ok(job(server)?)).await {
                tracing::warn!(%error, "cannot update the git mirror");
                tokio::time::sleep(failure_delay).await;
                failure_delay = MAX_FAILURE_DELAY.min(2 * failure_delay);
            } else {
                failure_delay = MIN_FAILURE_DELAY;
            }
        }
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let server = self.clone();
        tokio::task::spawn_blocking(move || work(&server))
            .await
            .map_err(convert_join_error)?
    }

    /// Fails unless a hub accepts `token`.
    fn open_session(&self, token: String) -> ApiResult<HubSession<'_>> {
        HubSession::open(
            ClientConfig {
                token,
                ..self.leaf.get_config()?
            },
            &self.hub_index,
        )
    }

    /// Fails unless two hubs hold all that the leaf showed before the call (P1). Hubs send it nothing else, so only
    /// what was committed or imported on the leaf itself is in doubt.
    fn confirm_local_writes(&self) -> ApiResult<()> {
        self.leaf.wait_until_acknowledged().map_err(|error| {
            // The original code concerns the leaf's token, and git would apply it to the client's.
            let message = format!("the server's leaf has writes of its own that no two hubs have acknowledged: {error}");
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    /// Returns the leaf's repository, with every landing that was acknowledged before the call.
    fn pull_leaf(&self) -> ApiResult<Bridge<'_>> {
        self.leaf.pull().map_err(|error| {
            // The original code concerns the leaf's token, and git would apply it to the client's.
            let message = format!(
                "the server cannot confirm that its branches are current, so try again: {error}"
            );
            ApiError::new(ErrorCode::Unavailable, message)
        })?;
        Ok(self.leaf.get_bridge())
    }
}
