//! Heads as tasks: the work that each has and its target branch lacks, and its details.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use weir_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_SIZE};
use weir_format::{Id, unescape_path, validate_path};
use weir_history::{AncestorSet, HistoryError};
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
/// A page ends after the first batch that passes this, well before its client takes the hub for silent.
pub(super) const MAX_PAGE_DURATION: Duration = Duration::from_millis(500);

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

/// Returns the commits of `head` that `landed_commits` lacks, and the merge base.
fn split_history(
    store: &Store,
    landed_commits: &mut AncestorSet<'_>,
    head: Id,
) -> ApiResult<(Vec<Id>, Option<Id>)> {
    let (mut commits, mut base) = (Vec::new(), None);
    let (mut unvisited_ids, mut seen_ids) = (vec![head], HashSet::new());
    while let Some(id) = unvisited_ids.pop() {
        let info = read_info(store, id)?;
        if landed_commits.contains(&info)? {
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

fn read_info(store: &Store, id: Id) -> ApiResult<ManifestInfo> {
    Ok(store
        .get_manifest_info(id)?
        .ok_or(HistoryError::NotVisible(id))?)
}

impl LocalQueries {
    /// Returns the task of each of the visible `heads`. The node must hold all history.
    pub fn list_tasks(&self, heads: &[Id]) -> ApiResult<Vec<Task>> {
        let mut landed_commits_by_branch = HashMap::new();
        let mut tasks = Vec::new();
        for &head in heads {
            let mut target_branch = read_info(&self.store, head)?.branch;
            if !self.is_protected(&target_branch)? {
                DEFAULT_BRANCH.clone_into(&mut target_branch);
            }
            let landed_commits = match landed_commits_by_branch.entry(target_branch.clone()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(AncestorSet::new(
                    &self.store,
                    self.find_tip(&target_branch)?,
                )?),
            };
            let (commits, base) = split_history(&self.store, landed_commits, head)?;
            tasks.push(Task {
                target_branch,
                commits,
                base,
            });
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
        deadline: Instant,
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
            let batch = read_heads_page(&self.store, query, cursor, batch_size)?;
            let mut batch = self.undo_withheld_closes(query, batch)?;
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
            let is_full = page.leaves.len() >= limit
                || page_bytes >= MAX_PAGE_BYTES
                || examined_count >= MAX_PAGE_SIZE
                || Instant::now() >= deadline;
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
