//! `log`.

mod cursor;
mod scoped_range;

use serde::{Deserialize, Serialize};
use weir_format::{Id, escape_path};

use self::cursor::LogCursor;
use self::scoped_range::ScopedRange;
use super::merge_base::split_range;
use super::own_pushers::fill_own_pushers;
use super::{Access, Operation};
use crate::history::hub_queries::{HUB_TIMEOUT, ask_hubs};
use crate::history::revision::resolve_revision;
use crate::{
    ApiError, ApiResult, Context, ErrorCode, LocalPath, LogPage, LogQuery, PageRequest, Queries,
    Revision, Session, parse_time,
};

/// Marks the cursors of a history that a scoped leaf began to list by itself, and not through a hub.
const LOCAL_CURSOR_PREFIX: &str = "local.";
/// A scoped leaf must sort all ancestors that it has before it lists one. With more manifests it asks a hub instead.
const MAX_SORTED_MANIFEST_COUNT: u64 = 4096;

/// Lists one page of the timeline.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogRequest {
    /// The revision whose ancestry to list, or else the checked-out one. `A..B` leaves out the ancestry of `A`.
    pub revision: Option<String>,
    /// Whether to list every visible manifest if `revision` is absent.
    #[serde(default)]
    pub all: bool,
    /// List only the manifests that changed this file or directory.
    pub path: Option<LocalPath>,
    /// Whether to follow only the first parent of each merge.
    #[serde(default)]
    pub first_parent: bool,
    /// List only the manifests whose author contains this text.
    pub author: Option<String>,
    /// List only the manifests whose token has this name, or matches this glob.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pushed_by: Option<String>,
    /// List only the manifests of this time or later, in a form of [`parse_time`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<String>,
    /// List only the manifests whose message has a match of this regular expression.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grep: Option<String>,
    /// The most records in the page.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page. It continues the same list, whatever `revision` means by now.
    pub cursor: Option<String>,
    /// The hub that answers, instead of this leaf.
    pub hub: Option<String>,
}

/// The result of a [`LogRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogResult {
    /// The manifests.
    #[serde(flatten)]
    pub page: LogPage,
    /// Where the list starts.
    #[serde(flatten)]
    pub revision: Option<Revision>,
    /// The first side of a range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excluded_id: Option<Id>,
    /// Whether the list lacks commits that are outside this leaf's scope.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub truncated: bool,
}

impl Operation for LogRequest {
    const NAME: &str = "log";
    type Output = LogResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<LogResult> {
        let queries = session.open_queries(self.hub.as_deref(), context)?;
        let resolve = |text| resolve_revision(text, &*queries, session, context);
        let cursor = self.cursor.as_deref().map(LogCursor::decode);
        let mut excluded_id = cursor.as_ref().and_then(|cursor| cursor.excluded_id);
        let start_id = cursor.as_ref().and_then(|cursor| cursor.start_id);
        let revision = match &self.revision {
            _ if start_id.is_some() => start_id.map(|id| Revision {
                id,
                head_count: None,
            }),
            Some(text) => match split_range(text, "..", &*queries, session, context)? {
                Some(_) if text.contains("...") => {
                    return Err(
                        ApiError::new(ErrorCode::InvalidInput, "log has no range A...B")
                            .with_hint("list A..B and B..A"),
                    );
                }
                Some([excluded, start]) => {
                    excluded_id = Some(resolve(excluded)?.id);
                    Some(resolve(start)?)
                }
                None => Some(resolve(text)?),
            },
            None if self.all => None,
            None => session.get_current_id(context)?.map(|id| Revision {
                id,
                head_count: None,
            }),
        };
        let paths = session.to_tree_paths(self.path.as_slice(), context)?;
        if revision.is_none() && !self.all {
            return Ok(LogResult {
                page: LogPage::default(),
                revision,
                excluded_id,
                truncated: false,
            });
        }
        let query = LogQuery {
            start: revision.as_ref().map(|revision| revision.id),
            path: paths.first().map(|path| escape_path(path).into_owned()),
            exclude: excluded_id,
            first_parent: self.first_parent,
            author: self.author.clone(),
            pushed_by: self.pushed_by.clone(),
            since: self
                .since
                .as_deref()
                .map(|text| parse_time(text, jiff::Timestamp::now()))
                .transpose()?,
            grep: self.grep.clone(),
        };
        let read_page = |cursor| {
            let request = PageRequest {
                limit: self.limit,
                cursor,
            };
            match self.hub {
                Some(_) => Ok((queries.list_manifests(&query, &request)?, false)),
                None => read_leaf_page(&query, request, session, context),
            }
        };
        let (mut page, mut truncated) = read_page(cursor.map(|cursor| cursor.position))?;
        while page.manifests.is_empty() && page.next_cursor.is_some() {
            session.leaf.check_caller(context)?;
            (page, truncated) = read_page(page.next_cursor)?;
        }
        if page.manifests.is_empty() && self.cursor.is_none() {
            session.refuse_patterns(&paths)?;
        }
        if self.hub.is_none() {
            let manifests = page.manifests.iter_mut();
            fill_own_pushers(
                manifests.map(|manifest| (manifest.id, &mut manifest.pushed_by)),
                session,
                context,
            )?;
        }
        page.next_cursor = page.next_cursor.map(|position| {
            let cursor = LogCursor {
                start_id: query.start,
                excluded_id,
                position,
            };
            cursor.encode()
        });
        Ok(LogResult {
            page,
            revision,
            excluded_id,
            truncated,
        })
    }
}

/// Returns a page, and whether the list is truncated. A filtered list cannot be made from a part of the history, so a
/// scoped leaf asks a hub for it.
pub(super) fn read_leaf_page(
    query: &LogQuery,
    mut request: PageRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<(LogPage, bool)> {
    let queries = &session.leaf.queries;
    // A scoped leaf gets no tokens' names.
    if query.pushed_by.is_some() && queries.store().is_scoped() {
        return Ok((read_hub_page(query, &request, session, context)?, false));
    }
    let lacks_history = match query.start {
        Some(start) => {
            queries.store().is_scoped()
                && !(queries.has_complete_history(start)?
                    && queries.has_complete_history(query.exclude.unwrap_or(start))?)
        }
        None => false,
    };
    let prefers_hub = query.path.is_some()
        || query.exclude.is_some()
        || query.first_parent
        || query.has_record_filter()
        || queries.store().get_visible_count() > MAX_SORTED_MANIFEST_COUNT;
    if lacks_history {
        match request
            .cursor
            .as_deref()
            .map(|cursor| cursor.strip_prefix(LOCAL_CURSOR_PREFIX))
        {
            Some(Some(local_cursor)) => request.cursor = Some(local_cursor.to_owned()),
            Some(None) => return Ok((read_hub_page(query, &request, session, context)?, false)),
            None if prefers_hub => match read_hub_page(query, &request, session, context) {
                Ok(page) => return Ok((page, false)),
                Err(error) => tracing::debug!(%error, "no hub lists the history"),
            },
            None => {}
        }
    }
    let mut local = queries.read_log_page(query, &request)?;
    if lacks_history
        && let (Some(start), Some(exclude)) = (query.start, query.exclude)
        && !queries.has_complete_history(exclude)?
    {
        let range = ScopedRange::find(start, exclude, session, context)?;
        let manifests = &mut local.page.manifests;
        manifests.retain(|manifest| range.ids.contains(&manifest.id));
        // A commit cannot be compared with a parent that the leaf lacks, even if that parent is excluded.
        local.is_truncated = range.is_truncated
            || (local.is_truncated && query.path.is_some() && range.has_absent_parent);
    }
    if lacks_history && let Some(cursor) = &mut local.page.next_cursor {
        cursor.insert_str(0, LOCAL_CURSOR_PREFIX);
    }
    Ok((local.page, local.is_truncated))
}

fn read_hub_page(
    query: &LogQuery,
    request: &PageRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<LogPage> {
    ask_hubs(session, context, HUB_TIMEOUT, |hub| {
        hub.list_manifests(query, request)
    })
}
