//! The new tips of one branch, for its event stream.
//!
//! Each tip's first-parent chain contains the tip before it (P6). So that chain is the same sequence on every hub, even
//! on one that skipped some tips, and a manifest's id is a cursor that all hubs understand.

use weir_format::{Id, validate_literal_branch};
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};
use weir_store::{HeadQuery, ManifestInfo};

/// The cursor before a branch's first manifest.
pub(super) const START_CURSOR: &str = "start";

/// A position in a branch's mainline.
pub(super) struct BranchPosition {
    branch: String,
    /// The newest manifest that is sent or in `pending`.
    last_id: Option<Id>,
    /// Newest first.
    pending: Vec<Id>,
    /// The tip at the last refresh.
    known_tip: Option<Id>,
}

impl BranchPosition {
    /// Starts after `cursor`, or else at the tip. Also returns that position as a cursor.
    pub(super) fn open(
        queries: &LocalQueries,
        branch: String,
        cursor: Option<&str>,
    ) -> ApiResult<(Self, String)> {
        validate_literal_branch(&branch)?;
        let query = HeadQuery {
            branch: Some(&branch),
            ..HeadQuery::default()
        };
        if !queries.is_protected(&branch)? && queries.store().list_heads(query, 1)?.is_empty() {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                format!("there is no branch {branch:?}"),
            )
            .with_hint("GET /v1/branches lists the protected branches"));
        }
        let last_id = match cursor {
            None => queries.find_tip(&branch)?,
            Some(START_CURSOR) => None,
            Some(cursor) => Some(
                cursor
                    .parse()
                    .map_err(|_| create_cursor_error(cursor, &branch))?,
            ),
        };
        if let Some(id) = last_id {
            get_info(queries, id)?;
        }
        let mut position = Self {
            branch,
            last_id,
            pending: Vec::new(),
            known_tip: None,
        };
        position.refresh(queries)?;
        Ok((
            position,
            last_id.map_or(START_CURSOR.to_owned(), |id| id.to_string()),
        ))
    }

    /// Whether [`BranchPosition::take_next`] may return a manifest. It reads only memory.
    pub(super) fn may_have_next(&self, queries: &LocalQueries) -> ApiResult<bool> {
        Ok(!self.pending.is_empty() || queries.find_tip(&self.branch)? != self.known_tip)
    }

    pub(super) fn take_next(&mut self, queries: &LocalQueries) -> ApiResult<Option<Id>> {
        if self.pending.is_empty() {
            self.refresh(queries)?;
        }
        Ok(self.pending.pop())
    }

    fn refresh(&mut self, queries: &LocalQueries) -> ApiResult<()> {
        self.known_tip = queries.find_tip(&self.branch)?;
        let Some(tip) = self.known_tip else {
            return Ok(());
        };
        if let Some(ids) = list_mainline(queries, self.last_id, tip)? {
            self.pending = ids;
            self.last_id = Some(tip);
        } else if let Some(last_id) = self.last_id
            // A cursor from another hub may be ahead of this one's tip.
            && list_mainline(queries, Some(tip), last_id)?.is_none()
        {
            return Err(create_cursor_error(&last_id.to_string(), &self.branch));
        }
        Ok(())
    }
}

/// Returns the first-parent chain of `newest_id` after `ancestor`, newest first, or `None` if that is not in the chain.
fn list_mainline(
    queries: &LocalQueries,
    ancestor: Option<Id>,
    newest_id: Id,
) -> ApiResult<Option<Vec<Id>>> {
    let ancestor_generation = match ancestor {
        Some(id) => get_info(queries, id)?.generation,
        None => 0,
    };
    let mut ids = Vec::new();
    let mut next_id = Some(newest_id);
    while next_id != ancestor {
        let Some(id) = next_id else { return Ok(None) };
        if get_info(queries, id)?.generation <= ancestor_generation {
            return Ok(None);
        }
        ids.push(id);
        let history = queries.history();
        next_id = history.find_first_parent(history.read_manifest(id)?.header())?;
    }
    Ok(Some(ids))
}

fn get_info(queries: &LocalQueries, id: Id) -> ApiResult<ManifestInfo> {
    queries.store().get_manifest_info(id)?.ok_or_else(|| {
        ApiError::new(
            ErrorCode::Unavailable,
            format!("the cursor {id} is not visible on this hub"),
        )
        .with_hint("retry, or use the hub that issued the cursor")
    })
}

pub(super) fn create_cursor_error(cursor: &str, branch: &str) -> ApiError {
    ApiError::new(
        ErrorCode::InvalidCursor,
        format!("\"{cursor:.80}\" is not in the mainline of {branch}"),
    )
    .with_hint("pass an earlier event's id, or `start`")
}
