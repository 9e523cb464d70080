//! A hub: a store, its state machine, and one TLS port for peers, leaves and HTTPS.

mod admin_connections;
mod deferred_landings;
mod handshake_pacer;
mod listener;
pub(crate) mod position;
mod recent;
mod startup;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinHandle;
use weir_format::Id;
use weir_protocol::{
    ADMIN_TOKEN_NAME, BranchRequest, BranchResponse, LandingOutcome, LandingRequest,
    TOKEN_FLUSH_TIMEOUT,
};
use weir_store::disk::FileDisk;
use weir_store::{Store, StoreError, StoreOptions, VerifiedRecords};
use weir_sync::{
    ErrorCode, Hub, HubOptions, JobClass, Request, Response, SharedState, Status, SyncError, Token,
    Tuning,
};

pub use deferred_landings::{DeferredLandings, select_landing_sources};
pub use recent::RecentRequests;

use self::position::PositionFile;
use crate::config::HubConfig;
use crate::driver::{Dialer, DriverHandle, StopReason, get_unix_time, start_driver};
use crate::error::{IoContext, NodeError};
use crate::metrics::{render_metrics, render_stall_metrics};
use crate::storage::{RELEASE_TIMEOUT, lock_directory, open_store};
use crate::tls::{ServerStream, WIRE_PROTOCOL, build_client_config, build_server_config};
use recent::CounterHistory;

/// The subdirectory of the data directory that holds the tip log.
pub const TIP_LOG_DIRECTORY: &str = "consensus";
/// The first and the longest pause before a failed store is opened again.
const REOPEN_DELAYS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(30));

/// Serves one HTTPS connection. The future is dropped when the hub stops.
/// The last argument is the time at which its handshake began.
pub type HttpHandler = Arc<
    dyn Fn(HubHandle, ServerStream, std::time::Instant) -> Pin<Box<dyn Future<Output = ()> + Send>>
        + Send
        + Sync,
>;

/// Runs a hub until `shutdown` completes. After a failed write or fsync, it closes its connections and
/// recovers its store as after a crash, again and again if need be.
pub async fn run_hub(
    config: &HubConfig,
    http_handler: HttpHandler,
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let mut shutdown = pin!(shutdown);
    let mut hub = match RunningHub::start(config, http_handler.clone()).await {
        // The hub's first reads found the index damaged, so the second start rebuilds it.
        Err(NodeError::Store(StoreError::Failed { .. })) => {
            RunningHub::start(config, http_handler.clone()).await?
        }
        result => result?,
    };
    let mut reopen_delay = REOPEN_DELAYS.0;
    loop {
        let start_time = Instant::now();
        let is_shutdown = tokio::select! {
            () = &mut shutdown => true,
            _ = hub.handle.wait_until_stopped() => false,
        };
        match hub.stop().await {
            StopReason::Panicked => return Err(NodeError::Stopped),
            StopReason::StoreFailed(_) | StopReason::RolledBack(_) if !is_shutdown => {}
            _ => return Ok(()),
        }
        if start_time.elapsed() > REOPEN_DELAYS.1 {
            reopen_delay = REOPEN_DELAYS.0;
        }
        hub = loop {
            if tokio::time::timeout(reopen_delay, &mut shutdown)
                .await
                .is_ok()
            {
                return Ok(());
            }
            reopen_delay = REOPEN_DELAYS.1.min(reopen_delay * 2);
            match RunningHub::start(config, http_handler.clone()).await {
                Ok(hub) => break hub,
                Err(error) => tracing::error!(%error, "cannot reopen the store"),
            }
        };
    }
}

/// A hub that runs on the current tokio runtime, until it is stopped or its store fails.
struct RunningHub {
    handle: HubHandle,
    /// Ends once the hub has released its port, its position file and its data directory.
    task: JoinHandle<()>,
}

impl RunningHub {
    /// Recovers the store and starts to listen. The hub then catches up with its peers before it serves.
    async fn start(config: &HubConfig, http_handler: HttpHandler) -> Result<Self, NodeError> {
        config.validate()?;
        let key = config.get_certified_key();
        let server_config = build_server_config(&config.ca_certificate, &key)?;
        let tls_config = build_client_config(&config.ca_certificate, WIRE_PROTOCOL, Some(&key))?;
        let owned_config = config.clone();
        let (progress_sender, progress) = watch::channel(Default::default());
        let report_progress = startup::create_reporter(progress_sender);
        let recovery = tokio::task::spawn_blocking(move || {
            recover_state_machine(owned_config, report_progress)
        });
        let report = startup::report_index_rebuild(
            &config.name,
            config.listen,
            server_config.clone(),
            progress,
        );
        let (lock, machine, position_file) = tokio::select! {
            result = recovery => result.map_err(|_| NodeError::Stopped)??,
            Err(error) = report => return Err(error),
        };
        let start_time = Instant::now();
        let deferred_landings = Arc::new(DeferredLandings::open(&config.data_directory)?);
        // The port opens only after recovery, so that clients fail over at once instead of timing out.
        let listener = listener::bind_listener(config.listen).await?;
        let (sender, positions) = watch::channel(Default::default());
        let dialer = Dialer {
            tls_config,
            relay_socket: None,
            frame_progress: None,
        };
        let driver = start_driver(machine, start_time, dialer, Some(sender))?;
        let handle = HubHandle {
            driver,
            name: config.name.as_str().into(),
            history: Arc::default(),
            deferred_landings,
        };
        tracing::info!(name = config.name, address = %config.listen, "listening");

        let hub = handle.clone();
        let task = tokio::spawn(async move {
            let serve = async {
                tokio::select! {
                    _ = hub.wait_until_stopped() => {}
                    () = listener::accept_connections(&hub, listener, server_config, http_handler) => {}
                    () = deferred_landings::land_deferred_manifests(&hub) => {}
                    () = hub.history.record_samples(&hub.driver) => {}
                }
            };
            tokio::join!(
                serve,
                position::write_positions(position_file, positions, hub.driver.shared())
            );
            drop(lock);
        });
        Ok(Self { handle, task })
    }

    /// Stops the hub, and returns when it may be started again.
    async fn stop(self) -> StopReason {
        self.handle.driver.request_stop();
        match self.task.await {
            Ok(()) => self.handle.wait_until_stopped().await,
            Err(_) => StopReason::Panicked,
        }
    }
}

fn recover_state_machine(
    config: HubConfig,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<(std::fs::File, Hub, Arc<PositionFile>), NodeError> {
    let lock = lock_directory(&config.data_directory, RELEASE_TIMEOUT)?;
    let directory = config.data_directory.join(TIP_LOG_DIRECTORY);
    let (position_file, writer, recovery, recorded_position) =
        PositionFile::open_with_store(&config.position_file, directory.exists(), || {
            let options = StoreOptions::for_hub();
            open_store(
                &config.data_directory,
                &config.repository,
                options,
                &mut report_progress,
            )
        })?;
    let options = HubOptions {
        repository: config.repository,
        name: config.name,
        hubs: config.hubs,
        tokens: config.tokens,
        admin_public_key: config.admin_public_key,
        recorded_position,
        seed: rand::random(),
        unix_time: get_unix_time(),
        tuning: read_tuning(),
    };
    let tip_log_disk =
        FileDisk::open(&directory).with_operation(|| format!("open {}", directory.display()))?;
    let hub = Hub::new(
        Duration::ZERO,
        options,
        writer,
        &recovery,
        Arc::new(tip_log_disk),
    )?;
    Ok((lock, hub, position_file))
}

/// A cloneable handle to a running hub.
#[derive(Clone)]
pub struct HubHandle {
    driver: DriverHandle,
    name: Arc<str>,
    history: Arc<CounterHistory>,
    deferred_landings: Arc<DeferredLandings>,
}

impl HubHandle {
    /// The hub's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The store's read handle. No query may be answered from it while the hub is recovering (I9).
    pub fn store(&self) -> &Store {
        self.driver.store()
    }

    /// The hub's state, membership and requests for missing artifacts, without a round trip to its task.
    pub fn shared(&self) -> &SharedState {
        self.driver.shared()
    }

    /// Returns the share of this hub that the client `name` of the token `token_name` has.
    pub fn get_client(&self, token_name: &str, name: &str) -> Arc<crate::fairness::Client> {
        self.driver
            .scheduler()
            .get_client(token_name, name, weir_format::Lane::Small)
    }

    /// Runs `job` for a client on a blocking thread, once the limits of `class` allow it.
    pub fn spawn_job(&self, class: JobClass, job: impl FnOnce() + Send + 'static) {
        self.driver.scheduler().job_threads.spawn_job(class, job);
    }

    /// Fails with a retryable error while the queue of `class` is too long for another query.
    pub fn admit_query(&self, class: JobClass) -> Result<(), NodeError> {
        if !self.driver.scheduler().should_shed_query(class) {
            return Ok(());
        }
        let message = format!(
            "{} has more queries than it can answer in time: retry later, or at another hub",
            self.name
        );
        Err(SyncError::new(ErrorCode::Overloaded, message).into())
    }

    /// Returns the token whose secret is `secret`, unless it is unknown, revoked or expired.
    pub fn authenticate_token(&self, secret: &str) -> Result<Token, NodeError> {
        let may_lack_revocations = self.shared().may_lack_revocations();
        let membership = self.shared().get_membership();
        let token = membership.authenticate_on_hub(
            secret,
            get_unix_time(),
            self.shared().get_state(),
            self.check_stall().is_err()
                || self.driver.get_flush_duration() >= Some(TOKEN_FLUSH_TIMEOUT),
        )?;
        let cause = if token.name == ADMIN_TOKEN_NAME {
            return Ok(token.into_owned());
        } else if may_lack_revocations {
            "has lost data"
        } else if self.driver.is_machine_stalled() {
            "is waiting for its disk"
        } else {
            return Ok(token.into_owned());
        };
        let message = format!(
            "{} {cause}, and does not know yet which tokens are revoked",
            self.name
        );
        Err(SyncError::new(ErrorCode::Unavailable, message).into())
    }

    /// Returns the hub's state, peers and counters.
    pub async fn get_status(&self) -> Result<Status, NodeError> {
        let mut status = self.driver.get_status().await?;
        if let Err(error) = self.check_stall() {
            status.detail = Some(error.message);
            status.is_stalled = true;
        }
        Ok(status)
    }

    /// Fails while the hub's disk blocks. It then acknowledges nothing, whatever its state is.
    pub fn check_stall(&self) -> Result<(), SyncError> {
        match self.driver.describe_stall() {
            Some(reason) => Err(SyncError::new(
                ErrorCode::Unavailable,
                format!("{} is stalled: {reason}; check its disk", self.name),
            )),
            None => Ok(()),
        }
    }

    /// Returns the rate and latency of pushes in about the last minute, up to `status`.
    pub fn get_recent_pushes(&self, status: &Status) -> RecentRequests {
        self.history.summarize(&status.counters, |counters| {
            counters.acknowledgement_histogram
        })
    }

    /// Returns the same for the landings that this hub's clients requested.
    pub fn get_recent_landings(&self, status: &Status) -> RecentRequests {
        self.history
            .summarize(&status.counters, |counters| counters.landing_histogram)
    }

    /// Returns the names of two hubs once each holds `records` durably (P1) and, with `require_visible`,
    /// shows their manifests. `sender` is the token's name. After a timeout the outcome is unknown.
    pub async fn push(
        &self,
        records: VerifiedRecords,
        require_visible: bool,
        sender: &str,
        timeout: Duration,
    ) -> Result<Vec<String>, NodeError> {
        self.check_stall()?;
        let request = Request::Push {
            records,
            require_visible,
            sender: sender.to_owned(),
        };
        self.driver
            .run_request(request, timeout)
            .await
            .map(Response::into_hubs)
    }

    /// Returns the outcome of a landing, once this hub shows the tip that it names. After a timeout it is unknown.
    pub async fn land(
        &self,
        request: LandingRequest,
        timeout: Duration,
    ) -> Result<LandingOutcome, NodeError> {
        match self
            .ask_leader(BranchRequest::Land(request), timeout)
            .await?
        {
            BranchResponse::Landing(outcome) => Ok(outcome),
            response => unreachable!("a landing was answered with {response:?}"),
        }
    }

    /// Returns the leader's response to a request that the caller has authorized.
    pub async fn ask_leader(
        &self,
        request: BranchRequest,
        timeout: Duration,
    ) -> Result<BranchResponse, NodeError> {
        match self
            .driver
            .run_request(Request::Branch(request), timeout)
            .await?
        {
            Response::Branch(response) => Ok(response),
            response => unreachable!("a branch request was answered with {response:?}"),
        }
    }

    /// The manifests that this hub lands once they are visible.
    pub fn deferred_landings(&self) -> &DeferredLandings {
        &self.deferred_landings
    }

    /// Returns once the manifest `id` is visible here.
    pub async fn wait_until_visible(&self, id: Id, timeout: Duration) -> Result<(), NodeError> {
        self.driver
            .run_request(Request::WaitUntilVisible { id }, timeout)
            .await
            .map(drop)
    }

    /// Returns a watch of the number of visible manifests, which is the last ordinal of the timeline. It is also
    /// notified when a tip moves.
    pub fn subscribe_visible_count(&self) -> watch::Receiver<u64> {
        self.driver.subscribe_visible_count()
    }

    /// Returns the hub's metrics in the OpenMetrics text format.
    pub async fn render_metrics(&self) -> Result<String, NodeError> {
        Ok(render_metrics(
            self.get_status().await?,
            self.store(),
            self.driver.metrics(),
            self.driver.scheduler().job_threads.count_jobs(),
            self.check_stall().is_err(),
        ))
    }

    /// Returns the metrics that report a blocked state machine, if it is blocked and the token `secret` was valid
    /// before. The token may have been revoked since, so they tell no more than `/healthz` does.
    pub fn render_stall_metrics(&self, secret: &str) -> Option<String> {
        let membership = self.shared().get_membership();
        let is_known = membership
            .authenticate_token(secret, get_unix_time())
            .is_ok();
        (is_known && self.driver.is_machine_stalled()).then(render_stall_metrics)
    }

    /// Returns once the hub has stopped.
    pub async fn wait_until_stopped(&self) -> StopReason {
        self.driver.wait_until_stopped().await
    }
}

/// `WEIR_TEST_MAX_DEFERRED_COUNT` lowers the quota of each token, which no test could reach otherwise.
fn read_tuning() -> Tuning {
    let mut tuning = Tuning::default();
    let variable = std::env::var("WEIR_TEST_MAX_DEFERRED_COUNT");
    if let Some(count) = variable.ok().and_then(|text| text.parse().ok()) {
        tuning.max_deferred_count_per_token = tuning.max_deferred_count_per_token.min(count);
    }
    tuning
}
