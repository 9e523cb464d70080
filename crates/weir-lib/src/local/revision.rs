//! The resolution of a `REV`.

use std::collections::BTreeSet;

use weir_format::limits::MIN_ID_PREFIX_LENGTH;
use weir_format::{Id, Reference};
use weir_store::HeadQuery;

use super::LocalQueries;
use crate::{ApiError, ApiResult, ErrorCode, Revision};

/// How many candidates the error for an ambiguous prefix lists.
const CANDIDATE_COUNT: usize = 10;

impl LocalQueries {
    pub(super) fn find_revision(&self, revision: &str) -> ApiResult<Revision> {
        if revision.parse::<Id>().is_err()
            && let Some(head) = self.find_branch_head(revision)?
        {
            return Ok(head);
        }
        let id = self
            .resolve_id(revision)
            .map_err(|error| match error.code {
                ErrorCode::NotFound => create_unknown_revision_error(revision),
                _ => error,
            })?;
        self.require_visible(id)?;
        Ok(Revision {
            id,
            head_count: None,
        })
    }

    /// Returns the newest open head of `branch` by time and id, or the newest closed one if none is open.
    pub fn find_branch_head(&self, branch: &str) -> ApiResult<Option<Revision>> {
        let query = HeadQuery {
            branch: Some(branch),
            open_only: true,
            after: None,
        };
        let mut heads = self.store.list_heads(query, usize::MAX)?;
        let head_count = Some(heads.len()).filter(|&count| count > 1);
        if heads.is_empty() {
            heads = self.store.list_heads(
                HeadQuery {
                    open_only: false,
                    ..query
                },
                1,
            )?;
        }
        Ok(heads.first().map(|head| Revision {
            id: head.id,
            head_count,
        }))
    }

    /// Parses an id, or expands a prefix that matches exactly one visible or deferred manifest.
    pub fn resolve_id(&self, text: &str) -> ApiResult<Id> {
        if let Ok(id) = text.parse() {
            return Ok(id);
        }
        let prefix = text.to_ascii_lowercase();
        let lowest_id = format!("{prefix:0<64}").parse::<Id>().ok();
        let Some(lowest_id) = lowest_id.filter(|_| prefix.len() >= MIN_ID_PREFIX_LENGTH) else {
            return Err(create_unknown_prefix_error(text));
        };
        // Deferred manifests come first, so one that becomes visible meanwhile is in at least one list.
        let deferred = self
            .store
            .get_deferred(Reference::manifest(lowest_id))
            .into_iter();
        let mut candidates: BTreeSet<Id> = deferred
            .chain(
                self.store
                    .list_deferred_manifests(Some(lowest_id), CANDIDATE_COUNT),
            )
            .map(|deferred| deferred.reference.id)
            .filter(|id| id.to_string().starts_with(&prefix))
            .collect();
        candidates.extend(
            self.store
                .find_visible_by_prefix(&prefix, CANDIDATE_COUNT)?,
        );
        match candidates.first() {
            None => Err(create_unknown_prefix_error(text)),
            Some(&id) if candidates.len() == 1 => Ok(id),
            Some(_) => {
                let message = format!("the id prefix {text} matches several manifests");
                Err(ApiError::new(ErrorCode::AmbiguousRevision, message)
                    .with_hint("give more digits of the id")
                    .with_detail("candidates", candidates))
            }
        }
    }
}

fn create_unknown_prefix_error(prefix: &str) -> ApiError {
    ApiError::new(
        ErrorCode::NotFound,
        format!("no manifest id starts with {prefix:?}"),
    )
    .with_hint(format!(
        "pass an id, or {MIN_ID_PREFIX_LENGTH} or more of its first digits"
    ))
}

fn create_unknown_revision_error(revision: &str) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("no branch or manifest matches {revision:?}")).with_hint(
        format!(
            "run `weir leaves` to list the branches; an id prefix needs {MIN_ID_PREFIX_LENGTH} or more digits"
        ),
    )
}
