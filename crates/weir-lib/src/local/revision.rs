//! The resolution of a `REV`.

use std::collections::BTreeSet;

use weir_format::limits::MIN_ID_PREFIX_LENGTH;
use weir_format::{Id, Reference};
use weir_history::MAX_COMPARED_CLOSED_HEAD_COUNT;
use weir_store::HeadQuery;

use super::LocalQueries;
use crate::{ApiError, ApiResult, ErrorCode, Revision};

/// How many candidates the error for an ambiguous prefix lists.
const CANDIDATE_COUNT: usize = 10;
/// A git id of SHA-256 has the length of a manifest's id.
const SHA1_DIGIT_COUNT: usize = 40;

impl LocalQueries {
    pub(super) fn find_revision(&self, revision: &str) -> ApiResult<Revision> {
        if let Some(id) = self.find_passed_tip(revision)? {
            return Ok(Revision {
                id,
                head_count: None,
            });
        }
        if let Some(id) = self.find_tagged_id(revision)? {
            self.require_visible(id)?;
            return Ok(Revision {
                id,
                head_count: None,
            });
        }
        if let Some(branch) = super::strip_branch_prefix(revision)
            && let Some(head) = self.find_branch_head(branch)?
        {
            return Ok(head);
        }
        if revision.parse::<Id>().is_err()
            && !super::is_qualified_tag(revision)
            && let Some(head) = self.find_branch_head(revision)?
        {
            // Commands refuse to create such a branch, but an import or an HTTP write may.
            return match self.resolve_id(revision) {
                Ok(id) if id != head.id => {
                    Err(create_ambiguous_name_error(revision, [head.id, id]))
                }
                Err(error)
                    if !matches!(
                        error.code,
                        ErrorCode::NotFound | ErrorCode::UnknownId | ErrorCode::AmbiguousRevision
                    ) =>
                {
                    Err(error)
                }
                _ => Ok(head),
            };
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

    /// Returns what the name `branch` means: its tip, or else its newest open head by time and id, or else
    /// its last closed head. A head that was closed by its landing stands for the commit that landed.
    pub fn find_branch_head(&self, branch: &str) -> ApiResult<Option<Revision>> {
        let record = weir_sync::read_branch_record(&self.store, branch)?;
        if let Some(record) = &record
            && record.are_heads_forks()
        {
            return Ok(record.get_tip().map(|id| Revision {
                id,
                head_count: None,
            }));
        }
        let mut heads = self.list_open_heads(branch)?;
        if !heads.is_empty() {
            if record.is_some_and(|record| record.is_protected()) {
                // Such a head never becomes the tip. A later read of the content reports any error.
                let is_invalid = |id: &&Id| self.history.has_invalid_file(**id).unwrap_or(false);
                heads.drain(..heads.iter().take_while(is_invalid).count());
            }
            return Ok(heads.first().map(|&id| Revision {
                id,
                head_count: Some(heads.len()).filter(|&count| count > 1),
            }));
        }
        let query = HeadQuery {
            branch: Some(branch),
            ..HeadQuery::default()
        };
        let heads = self
            .store
            .list_heads(query, MAX_COMPARED_CLOSED_HEAD_COUNT)?;
        let ids = heads.iter().map(|head| head.id);
        let Some(head_id) = self.history.select_last_closed_head(ids)? else {
            return Ok(None);
        };
        let id = self
            .history
            .read_manifest(head_id)?
            .header()
            .get_landed_source()
            .unwrap_or(head_id);
        Ok(Some(Revision {
            id,
            head_count: None,
        }))
    }

    /// Returns the open heads of `branch`, newest first.
    pub fn list_open_heads(&self, branch: &str) -> ApiResult<Vec<Id>> {
        let query = HeadQuery {
            branch: Some(branch),
            open_only: true,
            after: None,
        };
        let mut heads = self.store.list_heads(query, usize::MAX)?;
        heads.extend(self.list_reopened_heads(Some(branch))?);
        heads.sort_by_key(|head| std::cmp::Reverse((head.time_microseconds, head.id)));
        Ok(heads.iter().map(|head| head.id).collect())
    }

    /// Returns the closed head that is `id`, or that closes it and for which `is_withheld` is false.
    pub fn find_closing_manifest(
        &self,
        id: Id,
        is_withheld: impl Fn(Id) -> bool,
    ) -> ApiResult<Option<Id>> {
        let manifest = self.history.read_manifest(id)?;
        if self.store.is_head(id)? {
            return Ok(manifest.header().closed.then_some(id));
        }
        let query = HeadQuery {
            branch: Some(&manifest.header().branch),
            ..HeadQuery::default()
        };
        for head in self.store.list_heads(query, usize::MAX)? {
            if head.closed
                && !is_withheld(head.id)
                && self.history.read_manifest(head.id)?.header().parents == [id]
            {
                return Ok(Some(head.id));
            }
        }
        Ok(None)
    }

    /// Parses an id, or expands a prefix that matches exactly one visible or deferred manifest. The id of an imported
    /// git commit stands for its manifest.
    pub fn resolve_id(&self, text: &str) -> ApiResult<Id> {
        if let Ok(id) = text.parse() {
            if self.store.is_visible(id)? {
                return Ok(id);
            }
            return Ok(self.store.find_imported(text)?.unwrap_or(id));
        }
        let prefix = text.to_ascii_lowercase();
        if prefix.len() < MIN_ID_PREFIX_LENGTH {
            return Err(create_unknown_prefix_error(text));
        }
        let Ok(lowest_id) = format!("{prefix:0<64}").parse::<Id>() else {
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
        candidates.extend(
            self.store
                .find_imported_by_prefix(&prefix, CANDIDATE_COUNT)?,
        );
        match candidates.first() {
            None if text.len() == SHA1_DIGIT_COUNT => Err(create_unknown_git_id_error(text)),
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

fn create_ambiguous_name_error(name: &str, candidates: [Id; 2]) -> ApiError {
    let [head_id, other_id] = candidates;
    ApiError::new(
        ErrorCode::AmbiguousRevision,
        format!("{name} is both a branch, at {head_id}, and the start of the id {other_id}"),
    )
    .with_hint("pass one of the two ids")
    .with_detail("candidates", candidates)
}

fn create_unknown_git_id_error(git_id: &str) -> ApiError {
    ApiError::new(ErrorCode::UnknownId, format!("the git commit {git_id} is not stored on this node"))
        .with_hint("it may be in transit: retry. A commit that was made in weir is found only by its manifest's id")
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
    ApiError::new(ErrorCode::NotFound, format!("no branch, tag or manifest matches {revision:?}")).with_hint(
        format!(
            "run `weir heads` to list the branches; an id prefix needs {MIN_ID_PREFIX_LENGTH} or more digits"
        ),
    )
}
