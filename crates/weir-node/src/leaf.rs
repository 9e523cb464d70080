//! A leaf: a store, and a thread that keeps it in sync with the hubs.
//!
//! Its directory holds `config.toml`, the store and the feed socket. The caller holds the lock that keeps
//! other processes out of it. An idle leaf has two threads, one for the network and one for fsync.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::limits::MAX_NAME_BYTES;
use weir_format::{Id, Record};
use weir_store::{Store, StoreError, StoreOptions, VerifiedRecords};
use weir_sync::{
    Identity, Leaf, Request, Response, SharedState, Status, Token, Tuning, find_refused_manifest,
    list_written_identities, load_membership,
};

use crate::config::ClientConfig;
use crate::driver::{
    Dialer, DriverHandle, PendingRequest, StopReason, get_unix_time, start_driver,
};
use crate::error::{IoContext, NodeError};
use crate::feed_socket::{bind_feed_socket, serve_feed};
use crate::files::create_private_directory;
use crate::frame_progress::FrameProgress;
use crate::identities::{Binding, read_tokens};
use crate::storage::{open_read_only_store, open_store};
use crate::store_replacement::{finish_store_replacement, locate_leaf_store};
use crate::tcp::prefetch_address;
use crate::tls::{WIRE_PROTOCOL, build_client_config};

/// The name of a leaf's directory inside its first working tree.
pub const LEAF_DIRECTORY: &str = ".weir";
/// The name of the configuration file inside a leaf's directory.
pub const LEAF_CONFIG_FILE: &str = "config.toml";
/// The name of the store inside a leaf's directory.
pub const LEAF_STORE_DIRECTORY: &str = "store";
const FEED_SOCKET_FILE: &str = "feed.sock";
/// A hundred leaves share a disk and any damage has copies on every hub, so a leaf scrubs slowly. Each
/// leaf varies the interval, so that those that start together do not scrub together.
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);

/// How much of the network a leaf uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Connectivity {
    /// No connections. Writes stay in the outbox.
    Offline,
    /// Connects to hubs, for the duration of one command.
    Client,
    /// As `Client`, but new tags stay hidden until a [`Request::ShowHiddenTags`].
    Backup {
        /// The backup's epoch, or 0 if it has none yet. A pull fails once the hubs have a later one.
        epoch: u64,
    },
    /// Also serves its feed to other leaves on this machine, so any daemon can be a relay.
    Daemon,
}

/// A cloneable handle to an open leaf, for one of its identities. Its methods block. Dropping the last handle stops
/// the leaf.
#[derive(Clone)]
pub struct LeafHandle {
    pub(crate) inner: Arc<LeafHandleInner>,
    /// `None` for the leaf's own identity.
    pub(crate) binding: Option<Arc<Binding>>,
}

pub(crate) struct LeafHandleInner {
    pub driver: DriverHandle,
    pub directory: PathBuf,
    /// It is locked while an identity is added or removed, so that each number has one token.
    pub bindings: Mutex<BTreeMap<Identity, Arc<Binding>>>,
    config: ClientConfig,
    frame_progress: Arc<FrameProgress>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl LeafHandle {
    /// Makes `directory`, such as `DIR/.weir`, a leaf of the cluster in `config`, which also gives its
    /// preferred hub, relay and scope.
    pub fn create(directory: &Path, config: &ClientConfig) -> Result<(), NodeError> {
        if let Some(name) = &config.preferred_hub {
            config.find_hub(name)?;
        }
        create_private_directory(directory)
            .with_operation(|| format!("create {}", directory.display()))?;
        config.save(&directory.join(LEAF_CONFIG_FILE))
    }

    /// Recovers the leaf in `directory` and starts its thread. `token_override` replaces the configured token.
    pub fn open(
        directory: &Path,
        connectivity: Connectivity,
        token_override: Option<&str>,
    ) -> Result<Self, NodeError> {
        Self::start(
            directory,
            connectivity,
            token_override,
            false,
            Tuning::default(),
        )
    }

    /// Like [`Self::open`] as a client, with `tuning` for everything but the scrub.
    pub fn open_with_tuning(directory: &Path, tuning: Tuning) -> Result<Self, NodeError> {
        Self::start(directory, Connectivity::Client, None, false, tuning)
    }

    /// Opens a leaf that this process may not write, offline. The caller must refuse writes, since none would last.
    pub fn open_read_only(
        directory: &Path,
        token_override: Option<&str>,
    ) -> Result<Self, NodeError> {
        Self::start(
            directory,
            Connectivity::Offline,
            token_override,
            true,
            Tuning::default(),
        )
    }

    fn start(
        directory: &Path,
        connectivity: Connectivity,
        token_override: Option<&str>,
        is_read_only: bool,
        tuning: Tuning,
    ) -> Result<Self, NodeError> {
        let mut config = ClientConfig::load(&directory.join(LEAF_CONFIG_FILE))?;
        if let Some(token) = token_override {
            token.trim().clone_into(&mut config.token);
        }
        if !is_read_only {
            finish_store_replacement(directory)
                .with_operation(|| format!("replace the store of {}", directory.display()))?;
        }
        let (store_directory, options) = (locate_leaf_store(directory), StoreOptions::for_leaf());
        let (writer, _) = if is_read_only {
            open_read_only_store(&store_directory, &config.repository, options)?
        } else {
            open_store(&store_directory, &config.repository, options, |_, _| {})?
        };
        let options = build_options(directory, &config, connectivity, tuning);
        config.hubs = load_membership(writer.store(), &config.hubs).list_hubs();
        let written_identities = list_written_identities(writer.store());
        let mut machine = Leaf::new(Duration::ZERO, options, writer)?;
        let mut bindings = BTreeMap::new();
        for (identity, token) in read_tokens(directory)? {
            machine.restore_identity(identity, token.clone());
            bindings.insert(identity, Binding::new(identity, token));
        }
        // The writes of a token whose file is lost stay withheld and counted.
        for identity in written_identities {
            if !bindings.contains_key(&identity) && machine.restore_identity_without_token(identity)
            {
                bindings.insert(identity, Binding::new(identity, String::new()));
            }
        }
        if let Connectivity::Backup { epoch } = connectivity {
            if epoch > 0 {
                machine.limit_epoch(epoch);
            }
            machine.hide_new_tags()?;
            machine.accept_lagging_preferred_hub();
            machine.ignore_lost_frames();
        }
        let frame_progress = Arc::<FrameProgress>::default();
        let dialer = Dialer {
            frame_progress: Some(frame_progress.clone()),
            tls_config: build_client_config(&config.ca_certificate, WIRE_PROTOCOL, None)?,
            relay_socket: config.relay.as_deref().map(get_relay_socket),
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("weir-job")
            .build()
            .with_operation(|| "start the leaf's runtime".into())?;
        let context = runtime.enter();
        let feed_listener = (connectivity == Connectivity::Daemon)
            .then(|| bind_feed_socket(&directory.join(FEED_SOCKET_FILE)))
            .transpose()
            .with_operation(|| {
                format!("listen on {}", directory.join(FEED_SOCKET_FILE).display())
            })?;
        if !matches!(
            connectivity,
            Connectivity::Offline | Connectivity::Backup { .. }
        ) {
            crate::tcp::restore_addresses(directory);
        }
        let driver = start_driver(machine, Instant::now(), dialer, None)?;
        if let Some(listener) = feed_listener {
            tokio::spawn(serve_feed(driver.clone(), listener));
            let hubs = config.hubs.clone();
            tokio::spawn(async move {
                for hub in hubs {
                    prefetch_address(&hub.address).await;
                }
            });
        }
        drop(context);
        let thread_driver = driver.clone();
        let run = move || {
            runtime.block_on(thread_driver.wait_until_stopped());
            // The jobs have finished. What may remain, such as a DNS lookup, is not worth waiting for.
            runtime.shutdown_background();
        };
        let thread = std::thread::Builder::new()
            .name("weir-leaf".into())
            .spawn(run);
        let thread = thread.with_operation(|| "start the leaf's thread".into())?;
        let inner = Arc::new(LeafHandleInner {
            driver,
            directory: directory.to_owned(),
            bindings: Mutex::new(bindings),
            config,
            frame_progress,
            thread: Mutex::new(Some(thread)),
        });
        Ok(Self {
            inner,
            binding: None,
        })
    }

    /// The store's read handle.
    pub fn store(&self) -> &Store {
        self.inner.driver.store()
    }

    /// The leaf's state and its requests for missing artifacts, without a round trip to its thread.
    pub fn shared(&self) -> &SharedState {
        self.inner.driver.shared()
    }

    /// Returns when a slow frame to or from a hub last advanced, among those that began before `start_limit`.
    pub fn find_frame_progress_time(&self, start_limit: Instant) -> Option<Instant> {
        self.inner.frame_progress.find_progress_time(start_limit)
    }

    /// Returns the leaf's configuration, with this identity's token and the latest list of hubs.
    pub fn get_config(&self) -> ClientConfig {
        let mut config = self.inner.config.clone();
        config.hubs = self.inner.driver.get_learned_hubs().unwrap_or(config.hubs);
        if let Some(binding) = &self.binding {
            config.token.clone_from(&binding.token.read());
        }
        config
    }

    /// Returns this identity's token as its secret describes it, if it has limits.
    pub fn find_confined_token(&self) -> Option<Token> {
        let token = match &self.binding {
            Some(binding) => Token::read_claims(&binding.token.read()),
            None => Token::read_claims(&self.inner.config.token),
        };
        token.filter(|token| !token.limits.is_empty())
    }

    /// Fails if `records` have a new manifest that no hub would take under this identity's token (P5).
    fn authorize_records(&self, records: &VerifiedRecords) -> Result<(), NodeError> {
        let token = self.find_confined_token();
        match token.and_then(|token| find_refused_manifest(&token, self.store(), records)) {
            Some((_, error)) => Err(error.into()),
            None => Ok(()),
        }
    }

    /// Returns the leaf's connection, and this identity's backlog.
    pub fn get_status(&self) -> Result<Status, NodeError> {
        self.inner.driver.get_identity_status(self.get_identity())
    }

    /// Verifies `records` on this thread and appends them to the outbox, from which they are pushed. The
    /// request finishes once they are fsynced and their manifests have passed the gate. Keep each call to a
    /// few MiB, and a few in flight.
    pub fn begin_write(&self, records: &[Record]) -> Result<PendingRequest, NodeError> {
        let records = match self.store().verify_records(records) {
            // The base may be in an earlier write that the state machine has not staged yet.
            Err(StoreError::MissingBase(_)) => self
                .get_status()
                .map(|_| self.store().verify_records(records))?,
            result => result,
        }?;
        self.authorize_records(&records)?;
        self.secure_dependencies(&records)?;
        Ok(self.begin_request(Request::Write { records }))
    }

    /// Starts `request`, for a caller that shows progress while it waits.
    pub fn begin_request(&self, request: Request) -> PendingRequest {
        match &self.binding {
            Some(binding) => binding.begin_request(&self.inner.driver, request),
            None => self.inner.driver.begin_request(request),
        }
    }

    /// Returns once everything written so far is acknowledged, with the hubs that hold the latest write.
    pub fn push(&self, timeout: Duration) -> Result<Vec<String>, NodeError> {
        self.begin_request(Request::WaitUntilAcknowledged)
            .wait(timeout)
            .map(Response::into_hubs)
    }

    /// Returns once the leaf has all that its hub had at the call.
    pub fn pull(&self, timeout: Duration) -> Result<(), NodeError> {
        self.begin_request(Request::Pull).wait(timeout).map(drop)
    }

    /// Returns once the manifest `id` is visible here. A scoped leaf fetches it.
    pub fn wait_until_visible(&self, id: Id, timeout: Duration) -> Result<(), NodeError> {
        if self.store().is_visible(id)? {
            return Ok(());
        }
        self.begin_request(Request::WaitUntilVisible { id })
            .wait(timeout)
            .map(drop)
    }

    /// Returns why the leaf stopped, if it has.
    pub fn get_stop_reason(&self) -> Option<StopReason> {
        self.inner.driver.get_stop_reason()
    }

    /// Closes the connections, and returns when nothing writes to the store any more.
    pub fn shutdown(&self) {
        self.inner.shutdown();
    }
}

impl LeafHandleInner {
    fn shutdown(&self) {
        self.driver.request_stop();
        // The lock is held during the join, so a second caller also returns only after the stop.
        let mut thread = self.thread.lock();
        let _ = thread.take().map(JoinHandle::join);
    }
}

impl Drop for LeafHandleInner {
    fn drop(&mut self) {
        self.shutdown();
    }
}

fn build_options(
    directory: &Path,
    config: &ClientConfig,
    connectivity: Connectivity,
    tuning: Tuning,
) -> weir_sync::LeafOptions {
    let is_online = connectivity != Connectivity::Offline;
    weir_sync::LeafOptions {
        repository: config.repository.clone(),
        name: build_leaf_name(directory),
        token: config.token.clone(),
        hubs: if is_online {
            config.hubs.clone()
        } else {
            Vec::new()
        },
        preferred_hub: config.preferred_hub.clone(),
        use_relay: is_online && config.relay.is_some(),
        scope: config.scope.to_scope(),
        seed: rand::random(),
        unix_time: get_unix_time(),
        tuning: Tuning {
            scrub_interval: SCRUB_INTERVAL.mul_f64(rand::random_range(0.5..1.5)),
            ..tuning
        },
    }
}

/// Returns `HOST:WORKING_TREE`, by which an operator finds the sender of a deferred manifest.
fn build_leaf_name(directory: &Path) -> String {
    let working_tree = directory
        .parent()
        .and_then(Path::file_name)
        .unwrap_or_default();
    let host = rustix::system::uname();
    let mut name = format!(
        "{}:{}",
        host.nodename().to_string_lossy(),
        working_tree.to_string_lossy()
    );
    name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    name
}

fn get_relay_socket(relay_working_tree: &Path) -> PathBuf {
    relay_working_tree
        .join(LEAF_DIRECTORY)
        .join(FEED_SOCKET_FILE)
}
