//! The commits that a working tree's pushes have landed. A restore or a rebuild of the hubs starts a new epoch, in
//! which some of them may be unlanded again.
//!
//! Each branch has a file with one line of JSON for each landing, oldest first. Within an epoch, `status` reads only the first.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, create_directory, replace_file};
use weir_protocol::LandingOutcome;
use weir_sync::{read_branch_record, select_landed_manifests};

use crate::history::hub_queries::ask_hubs;
use crate::operations::Operation;
use crate::operations::pull::PullRequest;
use crate::tree_state::saved::Durability;
use crate::tree_state::unlanded::{CommitStatus, UnlandedCommit, build_hub_context};
use crate::{ApiResult, Context, HubClient, LandingStatus, PathContext, Session};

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
        let mut entries = Vec::new();
        for entry in iterate_entries(&path)? {
            let entry = entry?;
            // A reclone may have dropped the commit.
            if entry.epoch < epoch
                && let Some(info) = store.get_manifest_info(entry.commit.id)?
            {
                entries.push((entry, info));
            }
        }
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
        });
    }
    Ok(logs)
}

impl OutdatedLog {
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
        commits.extend(log.list_sources(session)?);
    }
    Ok(commits)
}

/// Moves the commits of [`list_lost_landings`] from the logs to the pending ones, and returns them.
pub(crate) fn queue_lost_landings(
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<UnlandedCommit>> {
    pull_if_landing_is_lost(session, context)?;
    let mut commits = Vec::new();
    for log in list_outdated_logs(session, &build_hub_context(context))? {
        for commit in log.list_sources(session)? {
            session.update_saved_state(Durability::Synced, |state| {
                state.insert_commit(CommitStatus::Pending, commit.clone());
                Ok(())
            })?;
            commits.push(commit);
        }
        let lost_ids = HashSet::<Id>::from_iter(log.lost_commits.iter().map(|commit| commit.id));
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
    Ok(commits)
}

/// Pulls if a hub's branch lacks the latest landing of a log. A leaf that has just connected may not know the epoch yet.
fn pull_if_landing_is_lost(session: &Session, context: &Context) -> ApiResult<()> {
    let hub_context = build_hub_context(context);
    for (path, _) in list_logs(session)? {
        let Some(entry) = iterate_entries(&path)?.last() else {
            continue;
        };
        let UnlandedCommit { id, branch } = entry?.commit;
        let query = |hub: &HubClient| hub.get_landing_status(id, &branch);
        if session.leaf.is_protected(&branch, context)?
            && let Ok(LandingStatus::Unlanded) =
                ask_hubs(session, &hub_context, Duration::ZERO, query)
        {
            PullRequest {}.run(session, context)?;
            session.leaf.fetch_branch(&branch, context)?;
        }
    }
    Ok(())
}
