//! `reclone` and `reclone_after` (journal/design/reclone.md). It is no [`super::Operation`], since its last step needs the leaf to itself.
//!
//! The new store is downloaded as a leaf of its own, while the old one stays in use. It then
//! replaces the old one atomically, so a crash leaves one or the other, whole.

mod catch_up;
mod damaged_leaf;
mod growth;
mod local_copy;
mod lost_manifests;
mod own_commits;
mod retained;
mod scope_rules;
mod unpushed_writes;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use weir_node::{
    ClientConfig, Connectivity, LEAF_CONFIG_FILE, LEAF_STORE_DIRECTORY, LeafHandle, ScopeConfig,
    replace_leaf_store,
};
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_os::threads::run_concurrently;

use self::catch_up::CatchUp;
pub use self::damaged_leaf::LostCommit;
use self::damaged_leaf::cancel_lost_landings;
pub use self::growth::StoreGrowth;
pub(crate) use self::retained::{list_latest_writes, list_unpushed_manifests};
pub(crate) use self::scope_rules::save_scope_copy;
use self::scope_rules::{explain_lost_revision, list_scope_rules};
use crate::location::LeafLock;
use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, PathContext};

/// The name in the socket API.
pub const RECLONE_OPERATION: &str = "reclone";
/// The leaf that downloads the new store. After a timeout, the next reclone continues with it.
const STAGING_DIRECTORY: &str = "reclone";
/// Its name from just before the exchange. Whichever store it holds after a crash is not needed.
const RETIRED_DIRECTORY: &str = "reclone-retired";

/// The parameters of [`RECLONE_OPERATION`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecloneRequest {
    /// Whether to delete the writes of removed sandboxes that no hub has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_removed: bool,
}

impl RecloneRequest {
    /// Returns the cause to pass to [`StagedStore::download`].
    pub fn get_cause(self) -> RecloneCause {
        match self.discard_removed {
            true => RecloneCause::Discard,
            false => RecloneCause::Command,
        }
    }
}

/// The result of a reclone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecloneResult {
    /// How much less disk space the new store uses than the old one, or 0.
    pub freed_bytes: u64,
    /// The disk space of the new store.
    pub store_bytes: u64,
    /// Its visible manifests.
    pub visible_count: u64,
    /// The commits that were lost with a frame of the old store.
    #[serde(default)]
    pub lost_commits: Vec<LostCommit>,
}

/// Why a store is replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RecloneCause {
    /// `weir reclone`. The leaf's own commits are pushed first, and everything is downloaded.
    Command,
    /// `weir reclone --discard-removed`. As `Command`, without the writes of removed sandboxes that no hub has.
    Discard,
    /// `reclone_after`. Every outbox and the files are copied locally, and the recently used manifests are kept.
    Growth,
}

/// A new store for a leaf, which is not in use yet.
pub struct StagedStore {
    leaf: Leaf,
    catch_up: CatchUp,
    _lock: LeafLock,
}

impl StagedStore {
    /// Stores the scope of `old_leaf`, and what its working trees need. Other operations may run
    /// meanwhile.
    pub fn download(old_leaf: &Leaf, cause: RecloneCause, context: &Context) -> ApiResult<Self> {
        let directory = old_leaf.directory.join(STAGING_DIRECTORY);
        create_directory(&directory, 0o700).with_path(&directory)?;
        let Some(lock) = LeafLock::try_acquire(&directory)? else {
            return Err(
                ApiError::new(ErrorCode::Unavailable, "another reclone is running")
                    .with_hint("run the command again"),
            );
        };
        delete_retired_store(&old_leaf.directory)?;
        if cause == RecloneCause::Growth {
            // An earlier attempt has what was in use then, and copying again costs no download.
            remove_directory(&directory.join(LEAF_STORE_DIRECTORY))?;
        }
        let mut catch_up = CatchUp::new(old_leaf, cause);
        let result = open_new_leaf(old_leaf, cause, &lock, context).and_then(|leaf| {
            (catch_up.run(&leaf, old_leaf, context)).inspect_err(|_| leaf.close())?;
            Ok(leaf)
        });
        let result =
            result.or_else(|error| Err(explain_lost_revision(error, old_leaf.node.store())?));
        if result.as_ref().is_err_and(|error| !error.retryable) {
            remove_directory(&directory)?;
        }
        Ok(StagedStore {
            leaf: result?,
            catch_up,
            _lock: lock,
        })
    }

    /// Adds what has changed in `old_leaf` since the last call.
    pub fn catch_up(&mut self, old_leaf: &Leaf, context: &Context) -> ApiResult<()> {
        self.catch_up.run(&self.leaf, old_leaf, context)
    }

    /// Replaces the store of `old_leaf`, which no operation may have used since the start of [`Self::catch_up`].
    /// Whatever the result, its node has stopped afterwards.
    pub fn install(self, old_leaf: &Leaf) -> ApiResult<RetiredStore> {
        let CatchUp {
            mut lost_commits,
            unpushed,
            ..
        } = self.catch_up;
        let result = cancel_lost_landings(&lost_commits, old_leaf);
        // The caller knows a sandbox by its directory, and not by the root of the daemon's view.
        let sandboxes = old_leaf.sandboxes.list();
        for root in lost_commits.iter_mut().flat_map(|commit| &mut commit.tree) {
            if let Some(tree) = sandboxes.iter().find(|tree| tree.root == root.0) {
                *root = tree.directory.clone().into();
            }
        }
        run_concurrently(|| old_leaf.close_store(), || self.leaf.close());
        result?;
        save_learned_hubs(old_leaf)?;
        let leaf_directory = &old_leaf.directory;
        let directory = leaf_directory.join(RETIRED_DIRECTORY);
        retire_staging_directory(&self.leaf.directory, &directory)?;
        sync_directory(leaf_directory).with_path(leaf_directory)?;
        // No later reclone continues with this directory, in which an identity's number might be another token's.
        unpushed.copy_to_leaf(old_leaf.node.store(), &directory)?;
        let [old_path, new_path] =
            [leaf_directory, &directory].map(|parent| parent.join(LEAF_STORE_DIRECTORY));
        let old_bytes = measure_disk_usage(&old_path).with_path(&old_path)?;
        let store_bytes = measure_disk_usage(&new_path).with_path(&new_path)?;
        replace_leaf_store(leaf_directory, &directory).with_path(&old_path)?;
        let result = RecloneResult {
            freed_bytes: old_bytes.saturating_sub(store_bytes),
            store_bytes,
            visible_count: self.leaf.node.store().get_visible_count(),
            lost_commits,
        };
        Ok(RetiredStore { directory, result })
    }
}

/// A store that has been replaced. The leaf can be opened again before it is deleted.
pub struct RetiredStore {
    directory: PathBuf,
    result: RecloneResult,
}

impl RetiredStore {
    /// Deletes the store, which finishes the reclone.
    pub fn delete(self) -> ApiResult<RecloneResult> {
        remove_directory(&self.directory).map_err(|error| {
            error.with_context("the store is replaced, but the old one remains")
        })?;
        Ok(self.result)
    }
}

/// Deletes the store that a killed reclone of the leaf in `leaf_directory` has left. No reclone may be running.
pub fn delete_retired_store(leaf_directory: &Path) -> ApiResult<()> {
    remove_directory(&leaf_directory.join(RETIRED_DIRECTORY))
}

/// Renames `staging_directory`. One that an interrupted reclone left in a lower layer of an overlay can only be deleted.
fn retire_staging_directory(staging_directory: &Path, retired_directory: &Path) -> ApiResult<()> {
    match fs::rename(staging_directory, retired_directory) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            remove_directory(staging_directory)?;
            let message = "the download of an earlier reclone was in a lower layer of an overlay, and is discarded";
            Err(ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again"))
        }
        result => result.with_path(retired_directory),
    }
}

fn open_new_leaf(
    old_leaf: &Leaf,
    cause: RecloneCause,
    lock: &LeafLock,
    context: &Context,
) -> ApiResult<Leaf> {
    let mut config = old_leaf.node.get_config();
    let mut context = context.clone();
    // The token may be one that is not to be stored.
    context.environment.token = Some(std::mem::take(&mut config.token));
    // Another hub may be behind what the leaf has shown.
    let preferred_hub = old_leaf
        .node
        .get_status()?
        .hub
        .or(config.preferred_hub.take());
    config.preferred_hub = preferred_hub.filter(|name| config.find_hub(name).is_ok());
    // A relay would supply the manifests that restored hubs have lost, which must be pushed again.
    config.relay = None;
    config.scope = match list_scope_rules(old_leaf)?.into_iter().next() {
        Some(rule) => ScopeConfig {
            branches: rule.branches,
            depth: rule.depth,
            rev: rule.revisions.first().copied(),
        },
        None => ScopeConfig::default(),
    };
    LeafHandle::create(lock.get_leaf_directory(), &config)?;
    if cause == RecloneCause::Growth {
        // A leaf that is online would request the files before they are copied.
        let leaf = Leaf::open(lock, Connectivity::Offline, &context)?;
        let result = local_copy::copy_used_files(old_leaf, &leaf, &context);
        leaf.close();
        result?;
    }
    Leaf::open(lock, Connectivity::Client, &context)
}

/// The old store holds the hubs that the leaf has learned, and the configured ones may all be gone.
fn save_learned_hubs(leaf: &Leaf) -> ApiResult<()> {
    let path = leaf.directory.join(LEAF_CONFIG_FILE);
    let config = ClientConfig::load(&path)?;
    let hubs = leaf.node.get_config().hubs;
    if config.hubs != hubs {
        ClientConfig { hubs, ..config }.save(&path)?;
    }
    Ok(())
}

fn remove_directory(path: &Path) -> ApiResult<()> {
    allow_absence(fs::remove_dir_all(path)).with_path(path)?;
    Ok(())
}

fn measure_disk_usage(directory: &Path) -> io::Result<u64> {
    const BLOCK_BYTES: u64 = 512;
    let mut byte_count = 0;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        byte_count += metadata.blocks() * BLOCK_BYTES;
        if metadata.is_dir() {
            byte_count += measure_disk_usage(&entry.path())?;
        }
    }
    Ok(byte_count)
}
