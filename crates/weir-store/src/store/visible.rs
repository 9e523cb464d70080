//! Queries of the visible set: metadata, the timeline and heads.

use std::ops::Range;

use weir_format::{Id, Kind, Reference};

use super::Store;
use crate::index::{Key, Table};
use crate::schema::{
    CLOSED_HEAD_PREFIX, ScopeKey, concatenate_key, decode_head, decode_manifest_info,
    decode_numbers, make_head_key, make_open_head_key, make_reference_key, make_timeline_key,
    parse_id_prefix, parse_reference_key,
};
use crate::{Head, HeadQuery, ManifestInfo, StoreError};

impl Store {
    /// Returns whether a manifest is visible.
    pub fn is_visible(&self, id: Id) -> Result<bool, StoreError> {
        self.contains_key(
            Table::Complete,
            &make_reference_key(Reference::manifest(id)),
        )
    }

    /// Returns the metadata of a manifest, if it is visible.
    pub fn get_manifest_info(&self, id: Id) -> Result<Option<ManifestInfo>, StoreError> {
        self.find_timeline_entry(id)?
            .map(|entry| self.complete_info(entry))
            .transpose()
    }

    /// Returns the number of visible manifests, which is the last ordinal.
    pub fn get_visible_count(&self) -> u64 {
        self.shared.state.read().checkpoint_state.visible.count
    }

    /// Returns up to `limit` manifests with ordinals above `ordinal`, oldest first.
    pub fn list_timeline_after(
        &self,
        ordinal: u64,
        limit: usize,
    ) -> Result<Vec<ManifestInfo>, StoreError> {
        let start = ordinal.saturating_add(1);
        self.list_timeline(start..start.saturating_add(limit as u64))
    }

    /// Returns up to `limit` manifests with ordinals below `ordinal`, newest first. `u64::MAX` starts at the newest.
    pub fn list_timeline_before(
        &self,
        ordinal: u64,
        limit: usize,
    ) -> Result<Vec<ManifestInfo>, StoreError> {
        let end = ordinal.min(self.get_visible_count() + 1);
        let mut manifests = self.list_timeline(end.saturating_sub(limit as u64)..end)?;
        manifests.reverse();
        Ok(manifests)
    }

    /// Returns up to `limit` heads of one visible set. The list is empty if `query.after` is not visible.
    pub fn list_heads(&self, query: HeadQuery<'_>, limit: usize) -> Result<Vec<Head>, StoreError> {
        let (mut start, end) = match query.branch {
            Some(branch) => (
                concatenate_key(&[branch.as_bytes(), &[0]]),
                concatenate_key(&[branch.as_bytes(), &[1]]),
            ),
            None => (Key::new(), CLOSED_HEAD_PREFIX.into()),
        };
        if let Some(after) = query.after {
            let Some((info, _)) = self.find_timeline_entry(after)? else {
                return Ok(Vec::new());
            };
            start = start.max(concatenate_key(&[&make_open_head_key(&info), &[0]]));
        }
        let decode = |key: &[u8], value: &[u8]| Some(decode_head(key, value));
        if query.open_only {
            return self.scan_table(Table::Heads, &start..&end, limit, decode);
        }
        let closed_start = concatenate_key(&[CLOSED_HEAD_PREFIX, &start]);
        let closed_end = concatenate_key(&[CLOSED_HEAD_PREFIX, &end]);
        let ranges = [&start[..]..&end[..], &closed_start[..]..&closed_end[..]];
        let mut heads = self.scan_ranges(Table::Heads, ranges, limit, decode)?;
        heads.sort_by(|left, right| {
            let newest_first =
                (right.time_microseconds, right.id).cmp(&(left.time_microseconds, left.id));
            left.branch.cmp(&right.branch).then(newest_first)
        });
        heads.truncate(limit);
        Ok(heads)
    }

    /// Returns up to `limit` open heads of the branches whose names start with `prefix`.
    pub fn list_open_heads_by_prefix(
        &self,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<Head>, StoreError> {
        let end = concatenate_key(&[prefix.as_bytes(), CLOSED_HEAD_PREFIX]);
        let decode = |key: &[u8], value: &[u8]| Some(decode_head(key, value));
        self.scan_table(Table::Heads, prefix.as_bytes()..&end, limit, decode)
    }

    /// Returns whether a manifest is a head, open or closed.
    pub fn is_head(&self, id: Id) -> Result<bool, StoreError> {
        let Some((info, _)) = self.find_timeline_entry(id)? else {
            return Ok(false);
        };
        let is_live =
            self.get_manifest_value(id, Table::Heads, &make_head_key(&info), |value| {
                !value.is_empty()
            })?;
        Ok(is_live == Some(true))
    }

    /// Returns whether a scope record says if `id` is a head. Each fetched manifest has one, and a local write none.
    pub fn has_head_record(&self, id: Id) -> Result<bool, StoreError> {
        self.contains_key(Table::Scope, &ScopeKey::HeadSuppression(id).encode())
    }

    /// Returns up to `limit` visible manifests whose ids start with the hexadecimal digits `prefix`.
    pub fn find_visible_by_prefix(
        &self,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<Id>, StoreError> {
        let Some([first, last]) = parse_id_prefix(prefix) else {
            return Ok(Vec::new());
        };
        let start = make_reference_key(Reference::manifest(first));
        let end = make_reference_key(Reference {
            id: last,
            kind: Kind::Admin,
        });
        self.scan_table(Table::Complete, &start..&end, limit, |key, _| {
            let reference = parse_reference_key(key);
            (reference.kind == Kind::Manifest).then_some(reference.id)
        })
    }

    /// Returns the visible manifest that was imported from the git commit `git_id`: the lowest, if there are several.
    pub fn find_imported(&self, git_id: &str) -> Result<Option<Id>, StoreError> {
        let Some([padded_id, _]) = parse_id_prefix(git_id) else {
            return Ok(None);
        };
        let key = ScopeKey::GitCommit(padded_id).encode();
        Ok(self.get_value(Table::Scope, &key, decode_id)?.flatten())
    }

    /// Returns the [`Store::find_imported`] of up to `limit` git commits whose ids start with `prefix`.
    pub fn find_imported_by_prefix(
        &self,
        prefix: &str,
        limit: usize,
    ) -> Result<Vec<Id>, StoreError> {
        let Some(bounds) = parse_id_prefix(prefix) else {
            return Ok(Vec::new());
        };
        let [start, last] = bounds.map(|bound| ScopeKey::GitCommit(bound).encode());
        let end = concatenate_key(&[&last, &[0]]);
        self.scan_table(Table::Scope, &start..&end, limit, |key, value| {
            decode_id(value).filter(|_| key[32..] == start[32..])
        })
    }

    /// Returns the id of each git commit that was imported without a parent.
    pub fn list_imported_roots(&self) -> Result<Vec<String>, StoreError> {
        let [start, end] = ["", "g"].map(|bound| ScopeKey::GitRoot(bound).encode());
        self.scan_table(Table::Scope, &start..&end, usize::MAX, |key, _| {
            String::from_utf8(key[start.len()..].to_vec()).ok()
        })
    }

    /// Returns a visible manifest's metadata, and whether that includes its parents.
    fn find_timeline_entry(&self, id: Id) -> Result<Option<(ManifestInfo, bool)>, StoreError> {
        let key = make_reference_key(Reference::manifest(id));
        let Some([ordinal]) = self.get_value(Table::Complete, &key, decode_numbers)? else {
            return Ok(None);
        };
        let key = make_timeline_key(ordinal);
        self.get_value(Table::Timeline, &key, |value| {
            decode_manifest_info(&key, value)
        })
    }

    fn list_timeline(&self, ordinals: Range<u64>) -> Result<Vec<ManifestInfo>, StoreError> {
        let (start, end) = (
            make_timeline_key(ordinals.start),
            make_timeline_key(ordinals.end),
        );
        let decode = |key: &[u8], value: &[u8]| Some(decode_manifest_info(key, value));
        let entries = self.scan_table(Table::Timeline, &start..&end, usize::MAX, decode)?;
        entries
            .into_iter()
            .map(|entry| self.complete_info(entry))
            .collect()
    }

    pub(crate) fn complete_info(
        &self,
        (mut info, has_parents): (ManifestInfo, bool),
    ) -> Result<ManifestInfo, StoreError> {
        if !has_parents {
            let manifest = self
                .read_outline_or_manifest(info.id)?
                .ok_or(StoreError::Damaged(Reference::manifest(info.id)))?;
            info.parents.clone_from(&manifest.header().parents);
        }
        Ok(info)
    }
}

fn decode_id(value: &[u8]) -> Option<Id> {
    value.try_into().ok().map(Id)
}
