//! An open leaf: its node, its caches and its working trees. Commands use it alike in the daemon and in a
//! process of their own.

pub(crate) mod commit_marker;
mod exchange;
mod git_directories;
mod git_head;
mod git_packs;
mod git_prefetch;
mod git_sync;
mod git_update;
mod link_location;
mod lost_mount;
mod open_log;
mod recent_manifests;
pub(crate) mod sandbox_writes;
mod sandboxes;
mod session;
mod sink;
mod store_links;
pub(crate) mod stored_token;
mod token_limits;
mod trees;
mod wait;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use weir_format::Id;
use weir_history::History;
use weir_node::{Connectivity, LEAF_CONFIG_FILE, LEAF_DIRECTORY, LeafHandle, StopReason};
use weir_os::files::allow_absence;
use weir_protocol::{BranchRecord, BranchRule, find_depth};
use weir_sync::{Identity, Request};

pub use self::exchange::EXCHANGE_NOTICE_PERIOD;
use self::exchange::ExchangeStage;
pub(crate) use self::exchange::is_caused_by_exchange;
use self::git_directories::GitDirectories;
use self::git_packs::GitPacks;
pub(crate) use self::git_sync::{
    TreeAccess, create_git_directory, finish_command, list_git_fork_points,
    require_no_private_commits, stage_git_directory,
};
pub(crate) use self::git_update::{FETCH_TIMEOUT, convert_git_error, find_merge_bases};
use self::recent_manifests::RecentManifests;
use self::sandboxes::SandboxedTrees;
pub(crate) use self::sandboxes::create_paused_server_error;
pub use self::sandboxes::{ConfinedThread, SandboxedTree};
pub use self::session::Session;
use self::sink::OutboxSink;
pub(crate) use self::store_links::{
    confirm_unlinked_commit, protect_unpushed_commits, require_store_links, restore_deleted_leaf,
};
pub(crate) use self::stored_token::StoredToken;
use self::trees::TreeCache;
pub(crate) use self::wait::WithoutMajority;
use crate::context::Context;
use crate::location::{LeafLock, is_trusted_user};
use crate::operations::DEFAULT_BRANCH;
use crate::tree_state::migration::migrate_unlanded_commits;
use crate::{ApiError, ApiResult, ErrorCode, HubClient, LocalQueries, PathContext, StoreCatalog};

/// The store, network connection and working trees of one leaf.
pub struct Leaf {
    /// The `.weir` directory of the tree that `clone` created or, for a sandboxed tree, of that tree.
    pub directory: PathBuf,
    /// Whether the leaf connects to hubs, and runs in a daemon.
    pub connectivity: Connectivity,
    /// The open working trees.
    pub trees: TreeCache,
    /// The `.git` of each working tree. A daemon must serve their readers.
    pub git_directories: GitDirectories,
    /// The trees that have their own tokens. They are in neither of the two fields above.
    pub sandboxes: SandboxedTrees,
    /// The git packs that all trees share.
    pub(crate) git_packs: Arc<GitPacks>,
    /// The queries of the local store.
    pub queries: LocalQueries,
    /// The store, as the git bridge reads it.
    pub catalog: StoreCatalog,
    /// The store and the connection to the cluster.
    pub node: LeafHandle,
    /// The error of every operation but a query, if this process may only read the leaf.
    pub(crate) write_access: ApiResult<()>,
    stored_token: StoredToken,
    segment_links: Arc<store_links::SegmentLinks>,
    is_stopping: Arc<AtomicBool>,
    exchange_stage: Arc<Mutex<ExchangeStage>>,
    pub(crate) recent_manifests: Arc<RecentManifests>,
}

impl Leaf {
    /// Recovers the leaf that `lock` guards. Keep the lock until after [`Leaf::close`].
    pub fn open(lock: &LeafLock, connectivity: Connectivity, context: &Context) -> ApiResult<Self> {
        lock.check_is_writable()?;
        Self::recover(lock, connectivity, None, context)
    }

    /// As [`Leaf::open`], offline. If this process may not write the leaf, it runs only queries.
    pub fn open_offline(lock: &LeafLock, context: &Context) -> ApiResult<Self> {
        Self::recover(lock, Connectivity::Offline, None, context)
    }

    /// `previous` is the same leaf, with its node stopped and its trees open.
    fn recover(
        lock: &LeafLock,
        connectivity: Connectivity,
        previous: Option<&Self>,
        context: &Context,
    ) -> ApiResult<Self> {
        let directory = lock.get_leaf_directory().to_owned();
        let config_path = directory.join(LEAF_CONFIG_FILE);
        let Some(config_metadata) =
            allow_absence(config_path.metadata()).with_path(&config_path)?
        else {
            let message = format!(
                "{} has no {LEAF_CONFIG_FILE}, so it is not a leaf",
                directory.display()
            );
            return Err(ApiError::new(ErrorCode::NotARepository, message).with_hint(
                "run the `weir clone` or `weir worktree add` that was interrupted again",
            ));
        };
        // The configuration names the hubs and the CA, so its owner decides who receives the token.
        if context.environment.token.is_some() && !is_trusted_user(config_metadata.uid()) {
            let message = format!(
                "{} belongs to another user (uid {}), so WEIR_TOKEN is not sent to its hubs",
                config_path.display(),
                config_metadata.uid()
            );
            return Err(ApiError::new(ErrorCode::Forbidden, message)
                .with_hint("unset WEIR_TOKEN, or run the command as that user"));
        }
        let stored_token = StoredToken::read(&directory)?;
        let token = (context.environment.token.as_deref()).or(stored_token.secret.as_deref());
        let write_access = lock.check_is_writable();
        // A full disk must not keep the leaf from opening.
        if write_access.is_ok()
            && let Err(error) = stored_token.move_token()
        {
            tracing::warn!(%error, "cannot move the token into .git");
        }
        // The file is opened first, since the node creates a new log if `git clean` deletes the store after the check.
        let open_log = open_log::OpenLog::open(&directory)?;
        if write_access.is_ok() {
            open_log::require_linked_log(&directory)?;
        }
        let node = match write_access {
            Ok(()) => LeafHandle::open(&directory, connectivity, token)?,
            Err(_) => LeafHandle::open_read_only(&directory, token)?,
        };
        // An earlier release would take this one's files for its own (I18). A full disk must not keep the leaf from opening.
        if write_access.is_ok()
            && let Err(error) = node.store().exclude_earlier_releases()
        {
            tracing::warn!(%error, "cannot keep earlier releases out of the leaf");
        }
        let history = History::new(Arc::new(node.store().clone()));
        migrate_unlanded_commits(&directory, node.store())?;
        let options = weir_worktree::Options {
            background: connectivity == Connectivity::Daemon,
            is_read_only: write_access.is_err(),
        };
        let trees = TreeCache::new(options, &directory, history.clone());
        if previous.is_none() {
            trees.resume_services()?;
        }
        let queries = LocalQueries::new(node.store().clone(), history, node.shared().clone())
            .with_identity(Identity::LEAF);
        let leaf = Leaf {
            git_packs: Arc::new(GitPacks::open(&directory, &queries, connectivity)),
            git_directories: GitDirectories::default(),
            write_access,
            segment_links: Arc::new(store_links::SegmentLinks::new(&directory, open_log)?),
            directory,
            connectivity,
            trees,
            catalog: StoreCatalog::from_queries(&queries),
            queries,
            node,
            stored_token,
            sandboxes: SandboxedTrees::default(),
            is_stopping: Arc::default(),
            exchange_stage: Arc::default(),
            recent_manifests: previous
                .map(|leaf| leaf.recent_manifests.clone())
                .unwrap_or_default(),
        };
        leaf.sandboxes.load(&leaf)?;
        if let Some(previous) = previous {
            leaf.adopt_trees(previous);
        }
        // An earlier release, or a process that was killed, has made no links.
        let _ = store_links::protect_unpushed_commits(&leaf);
        Ok(leaf)
    }

    /// Returns the leaf as the sandboxed tree at `root` uses it, with the identity of `node`.
    pub(crate) fn create_view(&self, node: LeafHandle, root: &Path) -> Self {
        let queries = self.queries.clone().with_identity(node.get_identity());
        Leaf {
            directory: root.join(LEAF_DIRECTORY),
            connectivity: self.connectivity,
            trees: self.trees.create_view(),
            git_directories: GitDirectories::default(),
            git_packs: self.git_packs.clone(),
            sandboxes: SandboxedTrees::default(),
            catalog: StoreCatalog::from_queries(&queries),
            queries,
            node,
            write_access: self.write_access.clone(),
            stored_token: StoredToken::create_absent(),
            segment_links: self.segment_links.clone(),
            is_stopping: self.is_stopping.clone(),
            exchange_stage: self.exchange_stage.clone(),
            recent_manifests: self.recent_manifests.clone(),
        }
    }

    /// Whether this is the leaf as a sandboxed tree uses it.
    pub fn is_sandboxed(&self) -> bool {
        self.node.get_identity() != Identity::LEAF
    }

    /// Whether the artifact `id` is only in the outboxes of the leaf's other tokens (I16).
    pub(crate) fn is_withheld(&self, id: Id) -> bool {
        self.node.shared().is_withheld(id, self.node.get_identity())
    }

    /// Connects to the HTTP API of the hub `hub_name`, with the caller's token if it has one.
    pub fn connect_to_hub(&self, hub_name: &str, context: &Context) -> ApiResult<HubClient> {
        let mut config = self.node.get_config();
        if let Some(token) = &context.environment.token {
            config.token.clone_from(token);
        }
        let hub = config.find_hub(hub_name)?.clone();
        HubClient::connect_until(&config, hub, context.get_timeout(), context.get_deadline())
    }

    /// Whether `branch` is in the leaf's scope.
    pub(crate) fn is_followed(&self, branch: &str) -> ApiResult<bool> {
        let Some(scope) = self.node.get_status()?.scope else {
            return Ok(true);
        };
        let rules: Vec<_> = scope
            .branches
            .into_iter()
            .map(|pattern| BranchRule { pattern, depth: 1 })
            .collect();
        Ok(find_depth(&rules, branch).is_some())
    }

    /// Whether `branch` is protected, as far as the leaf knows.
    pub(crate) fn is_protected(&self, branch: &str, context: &Context) -> ApiResult<bool> {
        let records = self.list_known_records(Some(branch), context)?;
        Ok(records
            .first()
            .map_or(branch == DEFAULT_BRANCH, BranchRecord::is_protected))
    }

    /// Follows a creation or a deletion of `.git`, which holds the token.
    pub(crate) fn restore_token_file(&self) {
        if self.write_access.is_ok()
            && let Err(error) = self.stored_token.restore_absent_file()
        {
            tracing::warn!(%error, "cannot store the token");
        }
    }

    /// Makes every wait for the network end with a retryable error.
    pub fn interrupt_waits(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn close_trees(&self) {
        if self.is_sandboxed() {
            self.git_directories.abandon_all();
        } else {
            self.git_directories.close_all();
        }
        self.restore_token_file();
        self.trees.release_all();
    }

    /// Syncs the working trees and the latest acknowledgements, and stops the node. Nothing confirmed depends
    /// on this: it spares the next process a recovery and a repeated push.
    pub fn close(&self) {
        self.close_all_trees();
        self.close_store();
    }

    fn close_all_trees(&self) {
        self.sandboxes.close_all();
        self.close_trees();
    }

    /// As [`Self::close`], and leaves the trees open.
    pub(crate) fn close_store(&self) {
        if self
            .node
            .get_stop_reason()
            .is_some_and(|reason| reason == StopReason::Requested)
        {
            return;
        }
        self.git_packs.close();
        if let Err(error) = self.wait_until_durable(self.node.begin_request(Request::Flush)) {
            tracing::warn!(%error, "cannot flush the store before closing it");
        }
        self.node.shutdown();
    }
}
