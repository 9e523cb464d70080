//! `git serve`.

use std::fs::{self, File, TryLockError};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Args;
use parking_lot::Mutex;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use weir_console::context::CommandContext;
use weir_format::Id;
use weir_git::Bridge;
use weir_history::History;
use weir_http::{GitServer, ServedLeaf};
use weir_lib::location::Location;
use weir_lib::operations::pull::PullRequest;
use weir_lib::operations::store::StoreRequest;
use weir_lib::operations::wait::WaitRequest;
use weir_lib::{ApiError, ApiResult, ErrorCode, PathContext};
use weir_node::https::{HttpsListener, generate_certificate};
use weir_node::{CertifiedKey, ClientConfig, write_private_file};
use weir_os::files::create_directory;

use crate::daemon::client::{DaemonClient, Dispatch};
use crate::daemon::remote_store::RemoteStore;
use crate::daemon::{query_or_lock, start_daemon};

/// In the leaf's directory. It holds the mirror and the generated certificate.
const SERVER_DIRECTORY: &str = "git-server";
/// A request fails if the hubs do not confirm the tips in this time, which outlasts an election.
const PULL_TIMEOUT: Duration = Duration::from_secs(10);
const PULL_RETRY_DELAY: Duration = Duration::from_millis(400);
/// A push fails if the acknowledgement of the leaf's own writes takes longer.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const DAEMON_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Args)]
pub(crate) struct ServeArguments {
    /// The host and port to listen on; port 0 takes a free one
    #[arg(long, value_name = "ADDRESS")]
    listen: String,
    /// A PEM file with the server's certificate chain [default: a self-signed certificate]
    #[arg(long, value_name = "FILE", requires = "private_key")]
    certificate: Option<PathBuf>,
    /// A PEM file with the certificate's private key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    private_key: Option<PathBuf>,
    /// The hash function of a new repository: sha1 or sha256 [default: that of the first commit of `main`]
    #[arg(long, value_name = "NAME")]
    object_format: Option<weir_git::ObjectFormat>,
}

/// Runs `git serve` until SIGTERM or SIGINT.
pub(crate) fn run_serve(arguments: &ServeArguments, context: &CommandContext) -> ApiResult<()> {
    let context = &context.with_default_timeout();
    let location = Location::find_leaf(&context.environment.working_directory, "git serve")?;
    let leaf = DaemonLeaf::new(&location, context)?;
    let directory = location.leaf_directory.join(SERVER_DIRECTORY);
    let _lock = lock_server_directory(&directory)?;
    let host = choose_host(&arguments.listen);
    let (certificate_path, key) = load_certificate(arguments, &host, &directory, context)?;
    weir_console::process::unblock_signals();
    weir_console::logging::initialize_logging(context.json)?;
    weir_console::memory::configure_git_server_allocator();
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.spawn(weir_console::memory::trim_hub_heap());
    let listener = runtime.block_on(HttpsListener::bind(&arguments.listen, &key))?;
    let url = format!(
        "https://{host}:{}/repository.git",
        listener.get_address()?.port()
    );
    start_absent_daemon(&location, context)?;
    let server = GitServer::open(Box::new(leaf), &directory, arguments.object_format)?;
    {
        let _context = runtime.enter();
        server.send_old_uploads();
    }
    runtime.spawn(server.serve(listener));

    let result = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let certificate = certificate_path.to_string_lossy();
        context.print_result(&json!({ "url": url, "certificate": certificate }), || {
            format!(
                "Serving {url} with the certificate {certificate}. The password is a weir token."
            )
        })?;
        loop {
            tokio::select! {
                _ = terminate.recv() => return Ok(()),
                _ = interrupt.recv() => return Ok(()),
                () = tokio::time::sleep(DAEMON_CHECK_INTERVAL) => {}
            }
            match start_absent_daemon(&location, context) {
                // Clients may have used up the descriptors.
                Err(error) if error.retryable || error.code == ErrorCode::Io => {
                    tracing::warn!(%error, "the daemon does not answer")
                }
                result => result?,
            }
        }
    });
    runtime.shutdown_background();
    result
}

fn start_absent_daemon(location: &Location, context: &CommandContext) -> ApiResult<()> {
    if let Dispatch::Locked(lock) = query_or_lock(location, context)? {
        drop(lock);
        start_daemon(location, context)?;
    }
    Ok(())
}

fn lock_server_directory(directory: &Path) -> ApiResult<File> {
    create_directory(directory, 0o700).with_path(directory)?;
    let lock = File::open(directory).with_path(directory)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(ApiError::new(
            ErrorCode::AlreadyExists,
            "`weir git serve` is already running for this leaf",
        )
        .with_hint("stop it, or serve another clone")),
        Err(TryLockError::Error(error)) => Err(error).with_path(directory),
    }
}

fn get_machine_name() -> String {
    rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned()
}

/// Returns the host of the server's URL.
fn choose_host(listen_address: &str) -> String {
    let (host, _) = listen_address
        .rsplit_once(':')
        .unwrap_or((listen_address, ""));
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_unspecified() => get_machine_name(),
        _ => host.to_owned(),
    }
}

/// Returns the certificate's path and content. A generated one is kept for each `host`, since clients trust it.
fn load_certificate(
    arguments: &ServeArguments,
    host: &str,
    directory: &Path,
    context: &CommandContext,
) -> ApiResult<(PathBuf, CertifiedKey)> {
    let host = host.trim_matches(['[', ']']);
    let [certificate_path, key_path] = match (&arguments.certificate, &arguments.private_key) {
        (Some(certificate_path), Some(key_path)) => {
            [certificate_path, key_path].map(|path| context.resolve_path(path))
        }
        _ => ["crt", "key"].map(|extension| directory.join(format!("{host}.{extension}"))),
    };
    if arguments.certificate.is_none() && !certificate_path.exists() {
        weir_node::validate_certificate_name(host)?;
        let key = generate_certificate(
            [host, "localhost", "127.0.0.1", "::1"]
                .map(str::to_owned)
                .into(),
        )?;
        write_private_file(&key_path, key.private_key.as_bytes())?;
        write_private_file(&certificate_path, key.certificate.as_bytes())?;
    }
    let key = CertifiedKey {
        certificate: fs::read_to_string(&certificate_path).with_path(&certificate_path)?,
        private_key: fs::read_to_string(&key_path).with_path(&key_path)?,
    };
    Ok((certificate_path, key))
}

/// A leaf that is reached through its daemon.
struct DaemonLeaf {
    location: Location,
    context: weir_lib::Context,
    config: ClientConfig,
    store: Arc<RemoteStore>,
    history: History,
    /// When the last pull began, and its result. Waiting requests share one pull, and so one descriptor.
    last_pull: Mutex<Option<(Instant, ApiResult<()>)>>,
}

impl DaemonLeaf {
    fn new(location: &Location, context: &weir_lib::Context) -> ApiResult<Self> {
        let config = weir_lib::read_leaf_config(&location.leaf_directory)?;
        if !config.scope.is_full() {
            let message = "git's commit ids depend on the whole history, and this leaf is scoped";
            return Err(ApiError::new(ErrorCode::HistoryMissing, message).with_hint(
                "serve a clone that was made without --branch, --depth, --rev or a [scope]",
            ));
        }
        let store = Arc::new(RemoteStore::new(location, context));
        Ok(Self {
            location: location.clone(),
            context: context.clone(),
            config,
            history: History::new(store.clone()),
            store,
            last_pull: Mutex::default(),
        })
    }

    /// Returns the result of a pull that has begun after this call.
    fn share_pull(&self, deadline: Instant) -> ApiResult<()> {
        let call_time = Instant::now();
        let unconfirmed = || {
            ApiError::new(
                ErrorCode::Unavailable,
                "no majority of the hubs has confirmed the tips",
            )
        };
        let mut last_pull = self
            .last_pull
            .try_lock_until(deadline)
            .ok_or_else(unconfirmed)?;
        if let Some((start_time, result)) = &*last_pull
            && *start_time > call_time
        {
            return result.clone();
        }
        let start_time = Instant::now();
        let timeout = deadline.saturating_duration_since(start_time);
        let result = match self
            .connect_to_daemon(Some(timeout))
            .run_in_daemon(&PullRequest {}, &[])
        {
            Ok(result) if result.tips_confirmed == Some(true) => Ok(()),
            Ok(_) => Err(unconfirmed()),
            Err(error) => Err(error),
        };
        *last_pull = Some((start_time, result.clone()));
        result
    }

    /// A wait has a connection of its own, so that it blocks no read of the store.
    fn connect_to_daemon(&self, timeout: Option<Duration>) -> DaemonClient {
        let environment = self.context.environment.clone();
        let context =
            weir_lib::Context::new(environment, timeout, self.context.get_caller().clone());
        DaemonClient::new(&self.location, &context)
    }
}

impl ServedLeaf for DaemonLeaf {
    fn get_bridge(&self) -> Bridge<'_> {
        Bridge {
            store: &*self.store,
            history: &self.history,
            report_progress: &|_| Ok(()),
        }
    }

    fn get_config(&self) -> ApiResult<ClientConfig> {
        Ok(ClientConfig {
            hubs: self.store.list_hubs()?,
            ..self.config.clone()
        })
    }

    fn pull(&self) -> ApiResult<()> {
        let deadline = Instant::now() + PULL_TIMEOUT;
        loop {
            let Err(error) = self.share_pull(deadline) else {
                return Ok(());
            };
            if !error.retryable || Instant::now() + 2 * PULL_RETRY_DELAY >= deadline {
                return Err(error);
            }
            std::thread::sleep(PULL_RETRY_DELAY);
        }
    }

    fn wait_until_acknowledged(&self) -> ApiResult<()> {
        let mut daemon = self.connect_to_daemon(Some(ACKNOWLEDGEMENT_TIMEOUT));
        daemon
            .run_in_daemon(&StoreRequest::WaitUntilAcknowledged, &[])
            .map(drop)
    }

    fn select_unrecorded_heads(&self, ids: &[Id]) -> ApiResult<Vec<Id>> {
        self.store.select_unrecorded_heads(ids)
    }

    fn wait_until_visible(&self, ids: &[Id]) -> ApiResult<()> {
        let mut daemon = self.connect_to_daemon(None);
        for id in ids {
            daemon.run_in_daemon(&WaitRequest { id: id.to_string() }, &[])?;
        }
        Ok(())
    }
}
