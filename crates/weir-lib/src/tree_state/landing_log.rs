//! The commits that a working tree's pushes have landed. A restore or a rebuild of the hubs starts a new epoch, in
//! which some of them may be unlanded again.
//!
//! Each branch has a file with one line of JSON for each landing, oldest first. Within an epoch, `status` reads only the first.

use std::cell::Cell;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, create_directory, replace_file};
use weir_protocol::LandingOutcome;
use weir_sync::{read_branch_record, select_landed_manifests};

use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::operations::Operation;
use crate::operations::pull::PullRequest;
use crate::text::format_count;
use crate::tree_state::saved::Durability;
use crate::tree_state::unlanded::{CommitStatus, UnlandedCommit, build_hub_context};
use crate::{ApiError, ApiResult, Context, ErrorCode, LandingStatus, PathContext, Session};

/// The directory of the logs, in a tree's `.weir`.
const LOG_DIRECTORY: &str = "landed";
/// Keeps an append from going to a file that is being replaced. Only one process has a leaf open.
static WRITE_LOCK: Mutex<()> = Mutex::new(());

#[derive(Serialize, Deserialize)]
struct LogEntry {
    commit: UnlandedCommit,
    /// The last epoch in which the branch was known to contain the commit.
    epoch: u64,
    /// Whether it may have landed before the commits of earlier entries.
    already_landed: bool,
}

impl LogEntry {
    /// The leading line feed ends a line that a crash has torn.
    fn write_to(&self, mut file: impl Write) -> io::Result<()> {
        file.write_all(format!("\n{}", serde_json::to_string(self)?).as_bytes())
    }
}

/// A log with entries from before `epoch`, which is that of the branch's tip.
struct OutdatedLog {
    path: PathBuf,
    epoch: u64,
    /// The commits of those entries that the branch is not known to contain, and that are not closed.
    lost_commits: Vec<UnlandedCommit>,
    /// The entries whose commits a reclone has dropped, and that may have been lost, newest first.
    dropped_entries: Vec<LogEntry>,
}

fn get_log_directory(session: &Session) -> PathBuf {
    session.tree_root.join(LEAF_DIRECTORY).join(LOG_DIRECTORY)
}

fn iterate_entries(path: &Path) -> ApiResult<impl Iterator<Item = ApiResult<LogEntry>>> {
    let lines = BufReader::new(File::open(path).with_path(path)?).split(b'\n');
    Ok(lines.filter_map(move |line| {
        let entry = line.map(|line| serde_json::from_slice(&line).ok());
        entry.with_path(path).transpose()
    }))
}

/// Returns the path and the oldest entry of each log.
fn list_logs(session: &Session) -> ApiResult<Vec<(PathBuf, LogEntry)>> {
    let directory = get_log_directory(session);
    let files = allow_absence(fs::read_dir(&directory)).with_path(&directory)?;
    let mut logs = Vec::new();
    for file in files.into_iter().flatten() {
        let path = file.with_path(&directory)?.path();
        if path.extension().is_none()
            && let Some(entry) = iterate_entries(&path)?.next()
        {
            logs.push((path.clone(), entry?));
        }
    }
    Ok(logs)
}

/// Appends `source` to the log of its branch, if `outcome` is a landing.
pub(crate) fn log_landing(
    source: Id,
    outcome: &LandingOutcome,
    session: &Session,
) -> io::Result<()> {
    let LandingOutcome::Landed {
        record,
        already_landed,
        ..
    } = outcome
    else {
        return Ok(());
    };
    let entry = LogEntry {
        commit: UnlandedCommit {
            branch: record.branch.clone(),
            id: source,
        },
        epoch: record.position.epoch,
        already_landed: *already_landed,
    };
    let directory = get_log_directory(session);
    create_directory(&directory, 0o700)?;
    let path = directory.join(Id::compute(Kind::Blob, record.branch.as_bytes()).to_string());
    let _guard = WRITE_LOCK.lock();
    entry.write_to(File::options().create(true).append(true).open(path)?)
}

fn list_outdated_logs(session: &Session, context: &Context) -> ApiResult<Vec<OutdatedLog>> {
    let store = session.leaf.queries.store();
    let mut logs = Vec::new();
    for (path, oldest) in list_logs(session)? {
        let Some(record) = read_branch_record(store, &oldest.commit.branch)? else {
            continue;
        };
        let epoch = record.position.epoch;
        let Some(tip) = record.get_tip().filter(|_| epoch > oldest.epoch) else {
            continue;
        };
        let (mut entries, mut dropped_entries) = (Vec::new(), Vec::new());
        for entry in iterate_entries(&path)? {
            let entry = entry?;
            if entry.epoch < epoch {
                match store.get_manifest_info(entry.commit.id)? {
                    Some(info) => entries.push((entry, info)),
                    None => dropped_entries.push(entry),
                }
            }
        }
        dropped_entries.reverse();
        let manifests = Vec::from_iter(entries.iter().map(|(_, info)| info));
        let landed_ids = HashSet::<Id>::from_iter(select_landed_manifests(store, tip, &manifests)?);
        let mut lost_commits = Vec::new();
        for (entry, _) in entries.into_iter().rev() {
            if !landed_ids.contains(&entry.commit.id) {
                match entry.commit.get_landing_status(session, context)? {
                    LandingStatus::Unlanded => lost_commits.push(entry.commit),
                    // A backup has every landing up to some tip, so a scoped leaf need not ask about earlier ones.
                    LandingStatus::Landed if !entry.already_landed => break,
                    LandingStatus::Landed | LandingStatus::Closed => {}
                }
            }
        }
        logs.push(OutdatedLog {
            path,
            epoch,
            lost_commits,
            dropped_entries,
        });
    }
    Ok(logs)
}

/// Returns the status of `commit` on a hub, or `None` if none that answers shows it.
pub(crate) fn find_status_on_hubs(
    commit: &UnlandedCommit,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<LandingStatus>> {
    let has_answer = Cell::new(false);
    let result = ask_hubs(session, context, HUB_TIMEOUT, |hub| {
        (hub.get_landing_status(commit.id, &commit.branch)).inspect_err(|error| {
            if matches!(error.code, ErrorCode::UnknownId | ErrorCode::NotVisible) {
                has_answer.set(true);
            }
        })
    });
    match result {
        Err(_) if has_answer.get() => Ok(None),
        result => result.map(Some),
    }
}

impl OutdatedLog {
    /// Returns the dropped commits that the branch has lost, newest first, each with whether a hub shows it.
    fn list_lost_dropped_commits(
        &self,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Vec<(UnlandedCommit, bool)>> {
        let mut commits = Vec::new();
        for entry in &self.dropped_entries {
            match find_status_on_hubs(&entry.commit, session, context)? {
                Some(LandingStatus::Landed) if !entry.already_landed => break,
                Some(LandingStatus::Landed | LandingStatus::Closed) => {}
                status => commits.push((entry.commit.clone(), status.is_some())),
            }
        }
        Ok(commits)
    }

    /// Returns the lost commits, without those that land as the parent of another.
    fn list_sources(&self, session: &Session) -> ApiResult<Vec<UnlandedCommit>> {
        let mut parent_ids = HashSet::new();
        for commit in &self.lost_commits {
            let info = session.leaf.queries.store().get_manifest_info(commit.id)?;
            parent_ids.extend(info.into_iter().flat_map(|info| info.parents));
        }
        let commits = self.lost_commits.iter().rev();
        Ok(commits
            .filter(|commit| !parent_ids.contains(&commit.id))
            .cloned()
            .collect())
    }
}

/// Lists the commits that landed in an earlier epoch, and must land again.
pub(crate) fn list_lost_landings(
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<UnlandedCommit>> {
    let mut commits = Vec::new();
    for log in list_outdated_logs(session, context)? {
        // A query answers without a hub.
        let dropped_commits = log
            .list_lost_dropped_commits(session, context)
            .unwrap_or_default();
        commits.extend(dropped_commits.into_iter().rev().map(|(commit, _)| commit));
        commits.extend(log.list_sources(session)?);
    }
    Ok(commits)
}

/// Moves the commits of [`list_lost_landings`] from the logs to the pending ones, and returns them. Fails once for
/// those that neither the leaf nor a hub has.
pub(crate) fn queue_lost_landings(
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<UnlandedCommit>> {
    pull_if_landing_is_lost(session, context)?;
    let hub_context = build_hub_context(context);
    let mut logs = list_outdated_logs(session, &hub_context)?;
    let mut missing_ids = Vec::new();
    if logs.iter().any(|log| !log.dropped_entries.is_empty()) {
        for log in &logs {
            for (commit, is_on_hub) in log.list_lost_dropped_commits(session, context)? {
                match is_on_hub {
                    true => session.leaf.wait_until_visible(commit.id, context)?,
                    false => missing_ids.push(commit.id),
                }
            }
        }
        logs = list_outdated_logs(session, &hub_context)?;
    }
    let mut commits = Vec::new();
    for log in logs {
        for commit in log.list_sources(session)? {
            session.update_saved_state(Durability::Synced, |state| {
                state.insert_commit(CommitStatus::Pending, commit.clone());
                Ok(())
            })?;
            commits.push(commit);
        }
        let mut lost_ids =
            HashSet::<Id>::from_iter(log.lost_commits.iter().map(|commit| commit.id));
        lost_ids.extend(&missing_ids);
        let _guard = WRITE_LOCK.lock();
        let mut content = Vec::new();
        for entry in iterate_entries(&log.path)? {
            let mut entry = entry?;
            if entry.epoch >= log.epoch || !lost_ids.contains(&entry.commit.id) {
                entry.epoch = entry.epoch.max(log.epoch);
                entry.write_to(&mut content)?;
            }
        }
        let new_path = log.path.with_extension("new");
        replace_file(&log.path, &new_path, 0o600, |file| file.write_all(&content))
            .with_path(&log.path)?;
    }
    let Some(newest_id) = missing_ids.first() else {
        return Ok(commits);
    };
    let message = format!(
        "the hubs have lost {} that this tree landed, the last of them {newest_id:.12}, and a reclone has dropped this leaf's copy",
        format_count(missing_ids.len(), "commit")
    );
    Err(ApiError::new(ErrorCode::HistoryMissing, message)
        .with_hint("this tree's files may have the last copy of the changes: save them, commit them again on the current tip, and run `weir push`")
        .with_detail("lost", missing_ids))
}

/// Pulls if a hub's branch lacks the latest landing of a log. A leaf that has just connected may not know the epoch yet.
fn pull_if_landing_is_lost(session: &Session, context: &Context) -> ApiResult<()> {
    let hub_context = build_hub_context(context);
    for (path, _) in list_logs(session)? {
        let Some(entry) = iterate_entries(&path)?.last() else {
            continue;
        };
        let commit = entry?.commit;
        let branch = &commit.branch;
        if session.leaf.is_protected(branch, context)?
            && let Ok(None | Some(LandingStatus::Unlanded)) =
                find_status_on_hubs(&commit, session, &hub_context)
        {
            PullRequest {}.run(session, context)?;
            session.leaf.fetch_branch(branch, context)?;
        }
    }
    Ok(())
}
