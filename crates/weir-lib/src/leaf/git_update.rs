//! Describes a working tree to its `.git`.

use std::collections::HashSet;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use weir_format::{FileState, Id, Kind, Ledger, escape_path};
use weir_gitdir::{GitDirectory, Position, RefVersion, Scan, Stat, Target, Time};
use weir_history::{History, SHA256_ID_LENGTH, find_submodules};
use weir_node::{Connectivity, NodeError};
use weir_sync::{NodeState, Request, Response};
use weir_worktree::mount::MountedStat;
use weir_worktree::{TreeState, WorkingTree};

use super::git_sync::{TreeAccess, invalidate_git_directory, reset_index_state};
use super::{Leaf, OutboxSink, Session};
use crate::operations::reclone::list_latest_writes;
use crate::operations::{DEFAULT_BRANCH, build_leaf_query_config};
use crate::tree_state::saved::PickDescription;
use crate::tree_state::unlanded::save_git_moves;
use crate::tree_state::verified_tips::VerifiedTips;
use crate::{ApiError, ApiResult, Context, ErrorCode, HubClient, Queries};

/// Bounds the waits for hubs of one update.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Twice the longest tick of the coarse clock.
const CLOCK_TICK_TIMEOUT: Duration = Duration::from_millis(20);

pub(super) fn build_position(state: &TreeState) -> Position {
    let mut parents = Vec::from_iter(state.id);
    let merge_parents = state.merge.iter().flat_map(|merge| &merge.parents);
    parents.extend(merge_parents.filter(|&&id| Some(id) != state.id));
    if state.merge.is_some() && parents.len() == 1 {
        parents.extend(state.id);
    }
    Position {
        parents,
        branch: state.branch.clone(),
    }
}

pub(super) fn read_ref_version(branch: &str, leaf: &Leaf) -> ApiResult<RefVersion> {
    let tag_ledger = weir_sync::read_ledger_head(leaf.node.store(), Ledger::Tags)?;
    let mut version = RefVersion {
        tag_page: tag_ledger.map(|head| head.id),
        main_tip: None,
    };
    if branch == DEFAULT_BRANCH {
        version.main_tip = leaf.queries.find_tip(branch)?;
    }
    Ok(version)
}

impl Session<'_> {
    /// Makes this session responsible for the update of `directory`, which is its tree's, if one is pending.
    pub(super) fn note_pending_update(&self, directory: Option<&GitDirectory>) {
        if directory.is_some_and(GitDirectory::is_pending) && self.leaf.write_access.is_ok() {
            self.has_pending_git_update.store(true, Ordering::Relaxed);
        }
    }

    /// Runs the update of `.git` that this session has found or left pending. The command's own outcome stands if that
    /// fails.
    pub(super) fn update_git_directory(&self, context: &Context) {
        // A command that needs no hub must not wait for one that is down.
        let fetch_timeout = match (self.leaf.connectivity, self.leaf.node.shared().get_state()) {
            (Connectivity::Daemon, state) if state != NodeState::Serving => Duration::ZERO,
            _ => FETCH_TIMEOUT.min(context.get_timeout()),
        };
        let result = self.run_pending_update(fetch_timeout);
        if let Err(error) = self.repeat_git_update(result, context) {
            context.report_notice(&format!("git fails in this tree for now: {error}"));
        }
    }

    /// Updates a `.git` that a crash, an offline command or an earlier release has left incomplete.
    pub fn repair_git_directory(&self, context: &Context) -> ApiResult<()> {
        let is_incomplete = self.lock_git_directory(|directory| match directory {
            Some(open) => Ok((open.is_pending()
                || open.awaits_verification()
                || open.needs_rebuild())
                && open.wait_for_git_locks(Duration::ZERO).is_ok()),
            None => Ok(false),
        })?;
        if is_incomplete {
            invalidate_git_directory(self, context)?;
        }
        self.run_pending_update(FETCH_TIMEOUT.min(context.get_timeout()))
    }

    fn run_pending_update(&self, fetch_timeout: Duration) -> ApiResult<()> {
        if !self.has_pending_git_update.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let entry = self.leaf.git_directories.get_entry(self.tree_root);
        let mut guard = entry.directory.lock();
        if let Some(directory) = guard.take_if(|directory| directory.is_pending())
            && !directory.is_replaced()?
        {
            let start_time = Instant::now();
            let directory = run_update(directory, self, fetch_timeout)?;
            let is_daemon = self.leaf.connectivity == Connectivity::Daemon;
            entry.schedule_maintenance(guard.insert(directory), is_daemon);
            *self.git_duration.lock() += start_time.elapsed();
        }
        Ok(())
    }
}

/// A command can use other trees than its own, and can end without [`super::finish_command`].
impl Drop for Session<'_> {
    fn drop(&mut self) {
        if let Some(entry) = self.leaf.git_directories.find_entry(self.tree_root)
            && let Some(mut guard) = entry.directory.try_lock()
            && let Some(directory) = guard.as_mut().filter(|open| !open.is_pending())
        {
            directory.release_index();
        }
        if !std::thread::panicking()
            && let Err(error) = self.run_pending_update(Duration::ZERO)
        {
            tracing::warn!(%error, "a git directory stays pending");
        }
    }
}

/// Scans `tree`, whose files were last written before `start_time`.
fn scan_tree(
    tree: &WorkingTree,
    start_time: SystemTime,
    leaf: &Leaf,
) -> weir_worktree::Result<Scan> {
    let (history, sink) = (leaf.queries.history(), OutboxSink::new(leaf));
    let time = wait_for_clock_tick_after(start_time);
    let (status, snapshot) =
        tree.get_monitored_status(weir_worktree::TreeContext::new(history, &sink))?;
    Ok(Scan {
        time,
        snapshot,
        changed_paths: status
            .changes
            .into_iter()
            .map(|change| change.path)
            .collect(),
    })
}

/// An `lstat` in a mounted tree is a request to its server, and leaves an inode in the kernel's memory.
pub(super) fn read_mounted_stats(
    tree: &WorkingTree,
    paths: &[&[u8]],
    leaf: &Leaf,
) -> Vec<Option<(FileState, Stat)>> {
    let (history, sink) = (leaf.queries.history(), OutboxSink::new(leaf));
    let stats = tree.read_mounted_stats(weir_worktree::TreeContext::new(history, &sink), paths);
    let convert_time = |nanoseconds: i64| Time {
        secs: nanoseconds.div_euclid(1_000_000_000) as u32,
        nsecs: nanoseconds.rem_euclid(1_000_000_000) as u32,
    };
    let convert_stat = |stat: MountedStat| Stat {
        mtime: convert_time(stat.modified),
        ctime: convert_time(stat.changed),
        dev: stat.device as u32,
        ino: stat.inode as u32,
        uid: stat.user_id,
        gid: stat.group_id,
        size: stat.size as u32,
    };
    let stats = stats.ok().flatten().unwrap_or_default().into_iter();
    (stats.map(|stat| stat.map(|stat| (stat.file, convert_stat(stat))))).collect()
}

fn run_update(
    mut directory: GitDirectory,
    command_session: &Session,
    fetch_timeout: Duration,
) -> ApiResult<GitDirectory> {
    let (leaf, tree_root) = (command_session.leaf, command_session.tree_root);
    let start_time = (command_session.write_end_time.lock()).unwrap_or_else(SystemTime::now);
    let session = Session::new(leaf, tree_root);
    save_git_moves(&directory, &session)?;
    let saved_state = session.load_saved_state()?;
    let (history, sink) = (leaf.queries.history(), OutboxSink::new(leaf));
    let tree = leaf.trees.open_tree(tree_root)?;
    let tree_context = weir_worktree::TreeContext::new(history, &sink);
    let state = tree.get_state(tree_context)?;
    let position = build_position(&state);
    // The command that moved the tree may have failed before it did this.
    if directory.has_outdated_added_files(&position) {
        reset_index_state(
            &mut directory,
            TreeAccess::Read,
            &tree,
            tree_context,
            &session,
        )?;
    }
    let merges = state.merge.iter();
    let ref_version = read_ref_version(&state.branch, leaf)?;
    let tags = weir_sync::list_tags(leaf.node.store())?;
    let (tag_page, tagged_ids) = (
        ref_version.tag_page,
        Vec::from_iter(tags.iter().map(|tag| tag.target)),
    );
    let deadline = Instant::now() + fetch_timeout;
    let mut pick = None;
    if let Some(merge) = &state.merge {
        let description = PickDescription::find(&merge.parents, &session)?;
        pick = description.and_then(|description| description.get_pick());
    }
    let new_ids = LazyLock::new(|| list_new_manifests(leaf).unwrap_or_default());
    let get_ordinal = |id| Some(leaf.node.store().get_manifest_info(id).ok()??.ordinal);
    let verified_tips = LazyLock::new(|| VerifiedTips::load(&session));
    let current_tip = LazyLock::new(|| find_current_main_tip(deadline, leaf));
    let was_refused = AtomicBool::new(false);
    let target = Target {
        pick,
        is_unpushed: &|id, other_id| {
            !leaf.node.get_config().scope.is_full()
                && get_ordinal(id) > get_ordinal(other_id)
                && new_ids.contains(&id)
        },
        is_awaiting_landing: &|id| saved_state.is_awaiting_landing(id),
        main_tip: leaf.queries.find_tip(DEFAULT_BRANCH)?,
        find_current_main_tip: &|| *current_tip,
        history,
        fetch_manifest: &|id| fetch_manifest(id, deadline, leaf),
        find_merge_bases: &|heads| match verified_tips.find_ancestor(heads, history) {
            Some(id) => Some(vec![id]),
            None => find_merge_bases_until_refusal(heads, deadline, &was_refused, leaf),
        },
        find_nearest_tag: &|id| find_nearest_tag(id, tag_page?, &tagged_ids, deadline, leaf),
        shared_packs: &leaf.git_packs.shared,
        tree_root,
        is_detached: saved_state.is_detached_at(&position),
        position,
        scan_tree: &|| scan_tree(&tree, start_time, leaf).map_err(std::io::Error::other),
        read_mounted_stats: &|paths| read_mounted_stats(&tree, paths, leaf),
        merged_files: merges
            .clone()
            .flat_map(|merge| merge.iterate_results())
            .collect(),
        conflicted_paths: merges
            .flat_map(|merge| &merge.conflicts)
            .map(|conflict| &*conflict.path)
            .collect(),
        ref_version,
        tags,
    };
    let result = directory.update(&target);
    result.map_err(|error| convert_git_error(error, tree_root))
}

/// Returns recent manifests that the leaf itself has made. A write of only manifests may repeat a push.
fn list_new_manifests(leaf: &Leaf) -> ApiResult<HashSet<Id>> {
    let mut writes = list_latest_writes(leaf)?;
    writes.retain(|references| {
        references
            .iter()
            .any(|reference| reference.kind != Kind::Manifest)
    });
    Ok(writes
        .iter()
        .flatten()
        .filter(|reference| reference.kind == Kind::Manifest)
        .map(|reference| reference.id)
        .collect())
}

/// Returns the result of [`History::find_nearest_tag`] for `id` and the `tagged_ids` of `tag_page`, if this leaf has the
/// whole history of `id` or a hub answers by `deadline`.
fn find_nearest_tag(
    id: Id,
    tag_page: Id,
    tagged_ids: &[Id],
    deadline: Instant,
    leaf: &Leaf,
) -> Option<Vec<Id>> {
    let (history, store) = (leaf.queries.history(), leaf.node.store());
    if let Ok(ids) = history.find_nearest_tag(store, id, tagged_ids.iter().copied()) {
        return Some(ids);
    }
    if leaf.connectivity == Connectivity::Offline || leaf.is_stopping() {
        return None;
    }
    let mut request = (leaf.node).begin_request(Request::FindNearestTag { id, tag_page });
    match request.wait(deadline.saturating_duration_since(Instant::now())) {
        Ok(Response::TaggedManifests(ids)) => Some(ids),
        _ => None,
    }
}

/// Returns whether the manifest `id` is visible by `deadline`.
fn fetch_manifest(id: Id, deadline: Instant, leaf: &Leaf) -> bool {
    if leaf.node.store().is_visible(id).unwrap_or(false) {
        return true;
    }
    let timeout = deadline.saturating_duration_since(Instant::now());
    leaf.connectivity != Connectivity::Offline
        && !leaf.is_stopping()
        && leaf
            .node
            .begin_request(Request::WaitUntilVisible { id })
            .wait(timeout)
            .is_ok()
}

/// Asks the hubs until `deadline`, unless the leaf is full and has a daemon. Only then does it get every new tip.
fn find_current_main_tip(deadline: Instant, leaf: &Leaf) -> Option<Id> {
    let config = build_leaf_query_config(leaf).ok()?;
    if leaf.connectivity == Connectivity::Daemon && config.scope.is_full() {
        return leaf.queries.find_tip(DEFAULT_BRANCH).ok()?;
    }
    let timeout = deadline.saturating_duration_since(Instant::now());
    let timeout = timeout.checked_div(config.hubs.len() as u32)?;
    if leaf.connectivity == Connectivity::Offline || leaf.is_stopping() || timeout.is_zero() {
        return None;
    }
    config.hubs.iter().find_map(|hub| {
        let client = HubClient::connect(&config, &hub.name, timeout).ok()?;
        Some(client.resolve_revision(DEFAULT_BRANCH).ok()?.id)
    })
}

/// Returns the merge bases of `heads`, if this leaf has their history or a hub answers by `deadline`.
pub(crate) fn find_merge_bases(heads: [Id; 2], deadline: Instant, leaf: &Leaf) -> Option<Vec<Id>> {
    find_merge_bases_until_refusal(heads, deadline, &AtomicBool::new(false), leaf)
}

/// As [`find_merge_bases`]. A refusal by an overloaded hub sets `was_refused`, after which no hub is asked.
fn find_merge_bases_until_refusal(
    heads: [Id; 2],
    deadline: Instant,
    was_refused: &AtomicBool,
    leaf: &Leaf,
) -> Option<Vec<Id>> {
    let history = leaf.queries.history();
    if let Ok(bases) = history.find_nearby_merge_bases(heads[0], heads[1]) {
        return Some(bases);
    }
    if !was_refused.load(Ordering::Relaxed)
        && leaf.connectivity != Connectivity::Offline
        && !leaf.is_stopping()
    {
        let mut request = (leaf.node).begin_request(Request::FindOptionalMergeBases { heads });
        match request.wait(deadline.saturating_duration_since(Instant::now())) {
            Ok(Response::MergeBases(bases)) => return Some(bases),
            Err(NodeError::Refused(error)) if error.code == weir_sync::ErrorCode::Overloaded => {
                was_refused.store(true, Ordering::Relaxed)
            }
            _ => {}
        }
    }
    history.find_merge_bases(heads[0], heads[1]).ok()
}

/// Returns a time after the timestamps of all writes before `start_time`, and not after those of any later one. File systems use
/// the coarse clock, which is up to 10 ms behind.
///
/// If the clock was set back, or `start_time` is faked, the result is earlier. git then examines more files.
fn wait_for_clock_tick_after(start_time: SystemTime) -> SystemTime {
    let deadline = Instant::now() + CLOCK_TICK_TIMEOUT;
    loop {
        let is_overdue = Instant::now() >= deadline;
        let duration =
            Duration::try_from(clock_gettime(ClockId::RealtimeCoarse)).unwrap_or_default();
        let time = SystemTime::UNIX_EPOCH + duration;
        if time > start_time || is_overdue {
            return time;
        }
        std::thread::sleep(Duration::from_micros(500));
    }
}

/// Fails if git has moved `HEAD` in a `.git` of 0.4.0 that omits a submodule, since git then drops its changes. The
/// update after this command migrates that `.git`.
pub(super) fn require_submodule_aliases(
    directory: &GitDirectory,
    history: &History,
) -> ApiResult<()> {
    let position = directory
        .get_position()
        .filter(|_| directory.has_moved_without_aliases());
    for &id in position.iter().flat_map(|position| &position.parents) {
        let submodules = find_submodules(history.read_manifest(id)?.header()).unwrap_or_default();
        if let Some((path, _)) = submodules
            .iter()
            .find(|(_, id)| id.len() == SHA256_ID_LENGTH)
        {
            let message = format!(
                "git has moved HEAD in a .git of weir 0.4.0, and has ignored any change of the SHA-256 submodule {}",
                escape_path(path)
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("run `weir status`, and then undo and repeat the git command"));
        }
    }
    Ok(())
}

pub(crate) fn convert_git_error(error: weir_gitdir::Error, tree_root: &Path) -> ApiError {
    let context = format!("cannot update {}", tree_root.join(".git").display());
    match error {
        weir_gitdir::Error::UnrelatedHead(_) => ApiError::new(
            ErrorCode::InvalidState,
            error.to_string(),
        )
        .with_hint(
            "return with `git checkout -`, or discard the files with `weir checkout HEAD --force`. After `git pull`, \
             run `git reset --keep ORIG_HEAD`, `weir pull` and `weir merge BRANCH`",
        ),
        weir_gitdir::Error::ForeignCommit(_) => ApiError::new(ErrorCode::InvalidState, error.to_string())
            .with_hint("undo the pull with `git reset --keep ORIG_HEAD`, and run `weir pull` and `weir merge BRANCH`"),
        weir_gitdir::Error::ReplayedCommit(_) => ApiError::new(ErrorCode::InvalidState, error.to_string()).with_hint(
            "it may be landed work. Find the commit from before the pull in `git reflog`, and run `git reset --keep COMMIT`, \
             `weir pull` and `weir merge BRANCH`. To take a commit on purpose, use `git cherry-pick --no-commit`",
        ),
        weir_gitdir::Error::MergedCopy(_) => ApiError::new(ErrorCode::InvalidState, error.to_string()).with_hint(
            "its changes may be landed work. Undo the merge with `git reset --merge ORIG_HEAD`, and run `weir pull` and `weir merge BRANCH`",
        ),
        weir_gitdir::Error::UnreadableIndex(_) => {
            ApiError::new(ErrorCode::InvalidState, error.to_string()).with_hint(
                "if git cannot read it either, delete .git/index; weir then writes a new one",
            )
        }
        // git 2.56 crashes in that migration if its configuration has any `onbranch` condition.
        weir_gitdir::Error::Reftable => ApiError::new(ErrorCode::InvalidState, error.to_string()).with_hint(
            "run `git config --unset includeIf.onbranch:weir:none.path`, `git refs migrate --ref-format=files` \
             and `git config includeIf.onbranch:weir:none.path weir/none`",
        ),
        weir_gitdir::Error::HeldLock(_) => ApiError::new(ErrorCode::Timeout, error.to_string())
            .with_hint("let that command end, or delete the file if git was killed"),
        weir_gitdir::Error::Io(error) => ApiError::from(error).with_context(context),
        weir_gitdir::Error::History(error) => ApiError::from(error).with_context(context),
    }
}
