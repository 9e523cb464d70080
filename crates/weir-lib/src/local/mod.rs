//! The queries, answered from this node's store.

mod cursor;
mod deferred;
mod heads;
mod log;
mod log_filter;
mod passed_tip;
mod review;
mod revision;
mod tags;
mod tasks;
#[cfg(test)]
mod tests;
mod withheld;

use std::io::Write;

use weir_format::limits::MAX_PAGE_BYTES;
use weir_format::{FileState, Id, escape_path};
use weir_history::{History, Tree};
use weir_store::{Store, StoreStatus};
use weir_sync::SharedState;

use self::cursor::{decode_cursor, encode_cursor};
pub use self::log::TimelinePosition;
pub use self::log_filter::parse_time;
pub use self::review::{BlameResult, LandingStatus, LineRecord, MergeBaseResult};
pub(crate) use self::tags::{is_qualified_tag, strip_branch_prefix};
pub use self::tasks::Task;
use crate::{
    ApiError, ApiResult, BranchList, DeferredPage, DeferredQuery, ErrorCode, FileRecord, FilesPage,
    HeadsPage, HeadsQuery, LogPage, LogQuery, PageRequest, Queries, Revision, TagList,
    VisibleSummary,
};

/// The estimated JSON size of a record, apart from its fields of variable length.
const RECORD_BYTES: usize = 128;

/// Answers [`Queries`] from a store. Every method blocks on the disk. Cloning is cheap.
#[derive(Clone)]
pub struct LocalQueries {
    store: Store,
    history: History,
    shared_state: SharedState,
    /// That of a leaf's tree, for which other trees' unpushed manifests close no head.
    identity: Option<weir_sync::Identity>,
    suspended_logs: std::sync::Arc<log::SuspendedLogs>,
    changed_paths: std::sync::Arc<weir_history::ChangedPathCache>,
}

impl LocalQueries {
    /// `history` reads `store`. `shared_state` supplies the fetch attempts of deferred manifests.
    pub fn new(store: Store, history: History, shared_state: SharedState) -> Self {
        Self {
            store,
            history,
            shared_state,
            identity: None,
            suspended_logs: Default::default(),
            changed_paths: Default::default(),
        }
    }

    /// The store.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The cache of manifests.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Returns the counts and the digest of one state of the store.
    pub fn get_summary(&self) -> VisibleSummary {
        VisibleSummary::from(&self.store.get_status())
    }

    /// Returns the tip of `branch`, if it is protected and has one.
    pub fn find_tip(&self, branch: &str) -> ApiResult<Option<Id>> {
        heads::find_tip(&self.store, branch)
    }

    /// Whether a push to `branch` requests a landing. `main` is protected before this node has its record.
    pub fn is_protected(&self, branch: &str) -> ApiResult<bool> {
        Ok(match weir_sync::read_branch_record(&self.store, branch)? {
            Some(record) => record.is_protected(),
            None => branch == crate::operations::DEFAULT_BRANCH,
        })
    }

    /// Lists the protected branches.
    pub fn list_branches(&self) -> ApiResult<BranchList> {
        heads::describe_branches(&self.store, weir_sync::list_branch_records(&self.store)?)
    }

    /// Lists the tags.
    pub fn list_tags(&self) -> ApiResult<TagList> {
        tags::describe_tags(&self.store)
    }

    /// Returns the target, which need not be visible, if `revision` means a tag. Any token can push to any branch, so
    /// only a protected branch takes precedence over a tag.
    pub fn find_tagged_id(&self, revision: &str) -> ApiResult<Option<Id>> {
        if revision.parse::<Id>().is_ok()
            || (!is_qualified_tag(revision) && self.is_protected(revision)?)
        {
            return Ok(None);
        }
        tags::find_target(&self.store, revision)
    }

    /// Returns the tree of a visible manifest.
    pub fn load_tree(&self, manifest_id: Id) -> ApiResult<Tree> {
        self.require_visible(manifest_id)?;
        Ok(self.history.load_tree(manifest_id)?)
    }

    /// Returns the file at `path` in the tree of a visible manifest.
    pub fn find_file(&self, manifest_id: Id, path: &[u8]) -> ApiResult<FileState> {
        self.load_tree(manifest_id)?.find_file(path).ok_or_else(|| {
            let message = format!(
                "manifest {manifest_id:.12} has no file {:?}",
                escape_path(path)
            );
            ApiError::new(ErrorCode::NotFound, message).with_hint(format!(
                "run `weir files {manifest_id:.12}` to list its files"
            ))
        })
    }
}

impl Queries for LocalQueries {
    fn is_local(&self) -> bool {
        true
    }

    fn resolve_revision(&self, revision: &str) -> ApiResult<Revision> {
        self.find_revision(revision)
    }

    fn list_manifests(&self, query: &LogQuery, page: &PageRequest) -> ApiResult<LogPage> {
        Ok(self.read_log_page(query, page)?.page)
    }

    fn list_heads(&self, query: &HeadsQuery, page: &PageRequest) -> ApiResult<HeadsPage> {
        let limit = page.get_limit()?;
        let cursor = page
            .cursor
            .as_deref()
            .map(heads::HeadsCursor::decode)
            .transpose()?
            .unwrap_or_default();
        if let Some(id) = cursor.last_head {
            self.require_visible(id)
                .map_err(|error| error.with_context("cannot resume at the cursor"))?;
        }
        if query.long || query.path.is_some() {
            let deadline = std::time::Instant::now() + tasks::MAX_PAGE_DURATION;
            return self.read_tasks_page(query, cursor, limit, deadline);
        }
        self.undo_withheld_closes(
            query,
            heads::read_heads_page(&self.store, query, cursor, limit)?,
        )
    }

    fn list_files(&self, manifest_id: Id, page: &PageRequest) -> ApiResult<FilesPage> {
        let limit = page.get_limit()?;
        let start_path = page
            .cursor
            .as_deref()
            .map(decode_cursor)
            .transpose()?
            .unwrap_or_default();
        let tree = self.load_tree(manifest_id)?;
        let mut remaining = tree.iterate_files_from(&start_path);
        let records = remaining
            .by_ref()
            .map(|(path, file)| Ok(FileRecord::new(path, file)));
        let files = fill_page(records, limit, |file| file.path.len())?;
        Ok(FilesPage {
            files,
            next_cursor: remaining.next().map(|(path, _)| encode_cursor(path)),
        })
    }

    fn list_deferred(&self, query: &DeferredQuery, page: &PageRequest) -> ApiResult<DeferredPage> {
        self.read_deferred_page(query, page)
    }

    fn write_file(&self, manifest_id: Id, path: &[u8], output: &mut dyn Write) -> ApiResult<()> {
        self.history
            .copy_content(self.find_file(manifest_id, path)?.content, output)?;
        Ok(())
    }
}

impl From<&StoreStatus> for VisibleSummary {
    fn from(status: &StoreStatus) -> Self {
        Self {
            visible_count: status.visible_count,
            visible_digest: Id(status.visible_digest).to_string(),
            deferred_count: status.deferred_count,
        }
    }
}

/// Takes up to `limit` records, and fewer once they reach [`MAX_PAGE_BYTES`]. It reads no record that it does not
/// return. `count_bytes` gives the size of a record's fields of variable length.
fn fill_page<T>(
    records: impl Iterator<Item = ApiResult<T>>,
    limit: usize,
    count_bytes: impl Fn(&T) -> usize,
) -> ApiResult<Vec<T>> {
    let mut page = Vec::new();
    let mut page_bytes = 0;
    for record in records.take(limit) {
        let record = record?;
        page_bytes += RECORD_BYTES + count_bytes(&record);
        page.push(record);
        if page_bytes >= MAX_PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}
