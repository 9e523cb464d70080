//! Heads as tasks: the work that each has and its target branch lacks, and its details.

use std::collections::{BinaryHeap, HashMap, HashSet};

use parking_lot::Mutex;
use weir_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_SIZE};
use weir_format::{Id, unescape_path, validate_path};
use weir_history::HistoryError;
use weir_os::threads::{get_core_count, map_on_threads};
use weir_store::{ManifestInfo, Store};

use super::heads::{HeadsCursor, read_heads_page};
use super::{LocalQueries, RECORD_BYTES};
use crate::operations::DEFAULT_BRANCH;
use crate::operations::check::CheckRecord;
use crate::{ApiError, ApiResult, ErrorCode, HeadDetails, HeadRecord, HeadsPage, HeadsQuery};

/// How many heads are examined between two checks of a page's size.
const HEAD_BATCH_SIZE: usize = 512;
/// The least heads for each thread that examines them.
const THREAD_HEAD_COUNT: usize = 64;
const MAX_SUBJECT_LENGTH: usize = 200;
/// The most ancestors that stay in memory between requests, for all branches: about 17 MB.
const MAX_CACHED_COMMIT_COUNT: usize = 400_000;

/// The work of one head that has not landed.
#[derive(Clone, Debug)]
pub struct Task {
    /// The head's own branch if that is protected, and otherwise `main`.
    pub target_branch: String,
    /// The head and its ancestors that the tip of that branch lacks, children first.
    pub commits: Vec<Id>,
    /// The merge base of the head and that tip with the greatest generation.
    pub base: Option<Id>,
}

/// The ancestors of each branch's tip that earlier requests have visited.
#[derive(Default)]
pub(super) struct LandedCommitCache(Mutex<HashMap<String, LandedCommits>>);

/// The ancestors of a tip, down to the least generation that was asked about. All tasks share this one walk, where a
/// merge base for each would repeat it.
#[derive(Default)]
struct LandedCommits {
    tip: Option<Id>,
    ids: HashSet<Id>,
    /// By generation, the parents of those of `ids` whose parents are not in `ids` yet.
    frontier: BinaryHeap<(u64, Vec<Id>)>,
}

impl LandedCommits {
    /// Adds the ancestors of `tip`. It starts again unless the previous tip is among them, as after a restore.
    fn set_tip(&mut self, store: &Store, tip: Option<Id>) -> ApiResult<()> {
        if tip == self.tip {
            return Ok(());
        }
        let mut newer = Self {
            tip,
            ..Self::default()
        };
        newer.insert_ids(store, Vec::from_iter(tip))?;
        if let Some(previous) = self.tip
            && newer.contains(store, &read_info(store, previous)?)?
        {
            self.tip = tip;
            self.ids.extend(newer.ids);
            self.frontier.extend(newer.frontier);
        } else {
            *self = newer;
        }
        Ok(())
    }

    fn contains(&mut self, store: &Store, commit: &ManifestInfo) -> ApiResult<bool> {
        while !self.ids.contains(&commit.id) {
            if self
                .frontier
                .peek()
                .is_none_or(|entry| entry.0 <= commit.generation)
            {
                return Ok(false);
            }
            let (_, parents) = self.frontier.pop().expect("it has an entry");
            self.insert_ids(store, parents)?;
        }
        Ok(true)
    }

    fn insert_ids(&mut self, store: &Store, ids: Vec<Id>) -> ApiResult<()> {
        for id in ids {
            if self.ids.insert(id) {
                let info = read_info(store, id)?;
                self.frontier.push((info.generation, info.parents));
            }
        }
        Ok(())
    }

    /// Returns the commits of `head` that the tip lacks, and the merge base.
    fn split_history(&mut self, store: &Store, head: Id) -> ApiResult<(Vec<Id>, Option<Id>)> {
        let (mut commits, mut base) = (Vec::new(), None);
        let (mut unvisited_ids, mut seen_ids) = (vec![head], HashSet::new());
        while let Some(id) = unvisited_ids.pop() {
            let info = read_info(store, id)?;
            if self.contains(store, &info)? {
                base = base.max(Some((info.generation, id)));
            } else {
                commits.push((info.generation, id));
                unvisited_ids.extend(info.parents.into_iter().filter(|&id| seen_ids.insert(id)));
            }
        }
        commits.sort_unstable();
        Ok((
            commits.iter().rev().map(|&(_, id)| id).collect(),
            base.map(|(_, id)| id),
        ))
    }
}

fn read_info(store: &Store, id: Id) -> ApiResult<ManifestInfo> {
    Ok(store
        .get_manifest_info(id)?
        .ok_or(HistoryError::NotVisible(id))?)
}

impl LocalQueries {
    /// Returns the task of each of the visible `heads`. The node must hold all history.
    pub fn list_tasks(&self, heads: &[Id]) -> ApiResult<Vec<Task>> {
        // An error may leave a walk incomplete, and then drops it. A concurrent request makes its own.
        let mut walks = std::mem::take(&mut *self.landed_commits.0.lock());
        let mut current_branches = HashSet::new();
        let mut tasks = Vec::new();
        for &head in heads {
            let mut target_branch = read_info(&self.store, head)?.branch;
            if !self.is_protected(&target_branch)? {
                DEFAULT_BRANCH.clone_into(&mut target_branch);
            }
            let walk = walks.entry(target_branch.clone()).or_default();
            if current_branches.insert(target_branch.clone()) {
                walk.set_tip(&self.store, self.find_tip(&target_branch)?)?;
            }
            let (commits, base) = walk.split_history(&self.store, head)?;
            tasks.push(Task {
                target_branch,
                commits,
                base,
            });
        }
        if walks.values().map(|walk| walk.ids.len()).sum::<usize>() <= MAX_CACHED_COMMIT_COUNT {
            *self.landed_commits.0.lock() = walks;
        }
        Ok(tasks)
    }

    /// Returns the latest result of each check on `id` that this node shows. A scoped leaf has none.
    pub fn list_shown_checks(&self, id: Id) -> ApiResult<Vec<CheckRecord>> {
        let results = weir_sync::list_check_results(&self.store, id)?;
        Ok(results.into_iter().map(CheckRecord::from).collect())
    }

    /// As [`read_heads_page`], with the `path` and `long` of `query`. A page may be short although more heads follow.
    pub(super) fn read_tasks_page(
        &self,
        query: &HeadsQuery,
        mut cursor: HeadsCursor,
        limit: usize,
    ) -> ApiResult<HeadsPage> {
        if self.store.is_scoped() {
            let message =
                "a scoped leaf has no tokens' names, check results or whole history of its heads";
            return Err(ApiError::new(ErrorCode::HistoryMissing, message).with_hint("ask a hub"));
        }
        let path = query.path.as_deref().map(parse_path_filter).transpose()?;
        let mut page = HeadsPage::default();
        let (mut examined_count, mut page_bytes) = (0, 0);
        loop {
            let batch_size = HEAD_BATCH_SIZE.min(limit - page.leaves.len());
            let mut batch = read_heads_page(&self.store, query, cursor, batch_size)?;
            examined_count += batch.leaves.len();
            if let Some(path) = &path {
                self.retain_changing_heads(&mut batch.leaves, path)?;
            }
            if query.long {
                let details = map_heads(&batch.leaves, |head| self.read_details(head.id))?;
                for (head, details) in batch.leaves.iter_mut().zip(details) {
                    page_bytes += count_detail_bytes(&details);
                    head.details = Some(details);
                }
            }
            page.leaves.append(&mut batch.leaves);
            page.next_cursor = batch.next_cursor;
            let is_full = page.leaves.len() == limit
                || page_bytes >= MAX_PAGE_BYTES
                || examined_count >= MAX_PAGE_SIZE;
            match &page.next_cursor {
                Some(next_cursor) if !is_full => cursor = HeadsCursor::decode(next_cursor)?,
                _ => return Ok(page),
            }
        }
    }

    fn retain_changing_heads(&self, heads: &mut Vec<HeadRecord>, path: &[u8]) -> ApiResult<()> {
        let ids = Vec::from_iter(heads.iter().map(|head| head.id));
        let tasks = Vec::from_iter(self.list_tasks(&ids)?.into_iter().zip(ids));
        let selection = map_heads(&tasks, |(task, id)| {
            Ok(self
                .changed_paths
                .has_change(&self.history, task.base, *id, path)?)
        })?;
        let mut selection = selection.into_iter();
        heads.retain(|_| selection.next() == Some(true));
        Ok(())
    }

    fn read_details(&self, id: Id) -> ApiResult<HeadDetails> {
        let record = self.describe_manifest(id)?;
        let subject = record.message.lines().next().unwrap_or_default();
        Ok(HeadDetails {
            subject: format!("{subject:.MAX_SUBJECT_LENGTH$}"),
            author: record.author,
            pushed_by: record.pushed_by,
            time: record.time,
            checks: self.list_shown_checks(id)?,
        })
    }
}

/// Returns the tree path of `text`, which is empty for `.`, the root.
fn parse_path_filter(text: &str) -> ApiResult<Vec<u8>> {
    let text = text.trim_end_matches('/');
    if text == "." {
        return Ok(Vec::new());
    }
    let path = unescape_path(text).into_owned();
    validate_path(&path)?;
    Ok(path)
}

fn map_heads<Item: Sync, Output: Send>(
    items: &[Item],
    examine: impl Fn(&Item) -> ApiResult<Output> + Sync,
) -> ApiResult<Vec<Output>> {
    map_on_threads(
        items,
        get_core_count().min(items.len() / THREAD_HEAD_COUNT),
        examine,
    )
}

fn count_detail_bytes(details: &HeadDetails) -> usize {
    let texts = details
        .checks
        .iter()
        .flat_map(|check| check.message.iter().chain(&check.url));
    let texts = texts.chain([&details.author, &details.subject]);
    RECORD_BYTES * (1 + details.checks.len()) + texts.map(String::len).sum::<usize>()
}
