//! Reports of deferred manifests (P4).

use jiff::Timestamp;
use weir_format::{Id, Reference, escape_path};
use weir_store::Store;
use weir_store::gate::{Deferred, MissingResolver};

use super::cursor::{decode_id_cursor, encode_cursor};
use super::{LocalQueries, RECORD_BYTES, fill_page};
use crate::{
    ApiError, ApiResult, DeferredPage, DeferredQuery, DeferredRecord, ErrorCode, MissingRecord,
    PageRequest,
};

impl LocalQueries {
    /// Fails with [`ErrorCode::NotVisible`] and the details `id` and `missing` if the manifest is deferred, and
    /// with [`ErrorCode::UnknownId`] if it is absent.
    pub fn require_visible(&self, id: Id) -> ApiResult<()> {
        if self.store.is_visible(id)? {
            return Ok(());
        }
        match self.find_deferred(&[id])?.pop().flatten() {
            None => Ok(()),
            Some(deferred) => Err(create_deferred_error(deferred)),
        }
    }

    /// Describes each of the stored manifests `ids`, or gives `None` for one that is visible.
    ///
    /// The result covers only the first of `ids` that fit a page, at least one: in a chain whose links each lack a
    /// blob, the size of all reports is quadratic.
    pub fn find_deferred(&self, ids: &[Id]) -> ApiResult<Vec<Option<DeferredRecord>>> {
        let mut resolver = self.create_resolver();
        let describe_manifest = |&id: &Id| {
            let deferred = self.store.get_deferred(Reference::manifest(id));
            let record = deferred.map(|deferred| self.describe_deferred(&deferred, &mut resolver));
            // A manifest only ever moves from deferred to visible, so this order of checks cannot miss it.
            match (self.store.is_visible(id)?, record) {
                (true, _) => Ok(None),
                (false, Some(record)) => Ok(Some(record)),
                (false, None) => Err(ApiError::from_unknown(Reference::manifest(id))),
            }
        };
        fill_page(ids.iter().map(describe_manifest), ids.len(), |record| {
            record.as_ref().map_or(0, count_record_bytes)
        })
    }

    pub(super) fn read_deferred_page(
        &self,
        query: &DeferredQuery,
        page: &PageRequest,
    ) -> ApiResult<DeferredPage> {
        let limit = page.get_limit()?;
        if let Some(id) = &query.id {
            let deferred = self
                .find_deferred(&[self.resolve_id(id)?])?
                .into_iter()
                .flatten()
                .collect();
            return Ok(DeferredPage {
                deferred,
                next_cursor: None,
            });
        }
        let after_id = page.cursor.as_deref().map(decode_id_cursor).transpose()?;
        let candidates = self.store.list_deferred_manifests(after_id, limit + 1);
        let mut resolver = self.create_resolver();
        let records = candidates
            .iter()
            .map(|deferred| Ok(self.describe_deferred(deferred, &mut resolver)));
        let deferred = fill_page(records, limit, count_record_bytes)?;
        let last = if deferred.len() < candidates.len() {
            deferred.last()
        } else {
            None
        };
        Ok(DeferredPage {
            next_cursor: last.map(|last| encode_cursor(&last.id.0)),
            deferred,
        })
    }

    fn create_resolver(&self) -> MissingResolver<'_, Store> {
        MissingResolver::new(&self.store, None, usize::MAX)
    }

    fn describe_deferred(
        &self,
        deferred: &Deferred,
        resolver: &mut MissingResolver<'_, Store>,
    ) -> DeferredRecord {
        let mut attempts = self.shared_state.get_attempts(deferred.reference);
        let mut missing = Vec::new();
        let mut previous_owner = deferred.reference;
        for artifact in resolver.resolve(deferred.reference).missing {
            // Requests are counted for the artifact that names the absent one, which may be an ancestor.
            if artifact.referenced_by != previous_owner {
                previous_owner = artifact.referenced_by;
                let owner_attempts = self.shared_state.get_attempts(previous_owner);
                attempts = std::cmp::max_by_key(owner_attempts, attempts, |attempts| {
                    attempts.attempt_count
                });
            }
            let path = artifact.path.map(|path| escape_path(&path).into_owned());
            missing.push(MissingRecord {
                id: artifact.reference.id,
                kind: artifact.reference.kind,
                path,
            });
        }
        let now_seconds = Timestamp::now().as_second().max(0).cast_unsigned();
        DeferredRecord {
            id: deferred.reference.id,
            missing,
            pushed_by: Some(deferred.arrival.sender.to_string())
                .filter(|sender| !sender.is_empty()),
            age_seconds: now_seconds.saturating_sub(deferred.arrival.time_seconds),
            attempt_count: attempts.attempt_count,
            asked: attempts.asked.to_vec(),
        }
    }
}

fn count_record_bytes(record: &DeferredRecord) -> usize {
    let paths = record
        .missing
        .iter()
        .filter_map(|missing| missing.path.as_ref());
    record.missing.len() * RECORD_BYTES + paths.map(String::len).sum::<usize>()
}

fn create_deferred_error(DeferredRecord { id, missing, .. }: DeferredRecord) -> ApiError {
    let reason = match missing.first() {
        None => "it is still being linked".to_owned(),
        Some(first) => {
            let path = first
                .path
                .as_ref()
                .map(|path| format!(" for {path:?}"))
                .unwrap_or_default();
            let rest = (missing.len() > 1).then(|| format!(", and {} more", missing.len() - 1));
            format!(
                "it lacks {} {}{path}{}",
                first.kind,
                first.id,
                rest.unwrap_or_default()
            )
        }
    };
    ApiError::new(
        ErrorCode::NotVisible,
        format!("manifest {id:.12} is not visible yet: {reason}"),
    )
    .with_hint(format!(
        "run `weir wait {id}` to wait for it, or `weir deferred {id:.12}` for details"
    ))
    .with_detail("id", id)
    .with_detail("missing", missing)
}
