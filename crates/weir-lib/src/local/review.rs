//! Merge bases and blame, which both a leaf and a hub's HTTP API answer.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use weir_format::limits::{MAX_JSON_CONTENT_BYTES, MAX_TEXT_LINE_COUNT, MAX_TEXT_MERGE_BYTES};
use weir_format::{FormatError, Id, escape_path};
use weir_store::HeadQuery;
use weir_sync::select_landed_manifests;

use super::{LocalQueries, RECORD_BYTES};
use crate::{ApiError, ApiResult, ErrorCode};

/// The best common ancestors of two manifests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeBaseResult {
    /// The newest of `bases`.
    pub id: Id,
    /// Each common ancestor that is not an ancestor of another, sorted.
    pub bases: Vec<Id>,
}

/// The origin of each line of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlameResult {
    /// In the file's order.
    pub lines: Vec<LineRecord>,
}

/// A line, and the commit that last changed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LineRecord {
    /// The commit.
    pub id: Id,
    /// Its author.
    pub author: String,
    /// Its time.
    pub time: Timestamp,
    /// The line without its line feed. Bytes that are not UTF-8 are replaced.
    pub text: String,
}

/// What has become of a commit that is meant for a protected branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum LandingStatus {
    /// The tip contains it.
    Landed,
    /// It has been closed, so `push` passes over it.
    Closed,
    /// Neither.
    Unlanded,
}

impl LocalQueries {
    /// Returns the status of the visible manifest `source` for `branch`, as far as this node shows.
    pub fn get_landing_status(&self, source: Id, branch: &str) -> ApiResult<LandingStatus> {
        self.require_visible(source)?;
        let tip = self.find_tip(branch)?;
        if let (Some(tip), Some(info)) = (tip, self.store.get_manifest_info(source)?)
            && !select_landed_manifests(&self.store, tip, &[&info])?.is_empty()
        {
            Ok(LandingStatus::Landed)
        } else if self.is_abandoned(source, branch, tip)?
            || self.is_in_closed_landing(source, branch)?
        {
            Ok(LandingStatus::Closed)
        } else {
            Ok(LandingStatus::Unlanded)
        }
    }

    /// Whether a user has closed a fork with a landing that contains `source`. After a restore the commit is then no head,
    /// so that is the only way to abandon it.
    pub(crate) fn is_in_closed_landing(&self, source: Id, branch: &str) -> ApiResult<bool> {
        let (store, history) = (self.store(), self.history());
        let info = match store.get_manifest_info(source)? {
            Some(info) if !store.is_head(source)? => info,
            _ => return Ok(false),
        };
        let query = HeadQuery {
            branch: Some(branch),
            ..HeadQuery::default()
        };
        let heads = store.list_heads(query, usize::MAX)?;
        let mut ids = Vec::new();
        for head in heads.iter().filter(|head| head.closed) {
            if store
                .get_manifest_info(head.id)?
                .is_none_or(|head| head.generation <= info.generation)
            {
                continue;
            }
            let manifest = history.read_manifest(head.id)?;
            let header = manifest.header();
            if header.get_landing_term().is_none() && header.get_landed_source().is_none() {
                ids.extend(&header.parents);
            }
        }
        let mut visited_ids = HashSet::new();
        while let Some(id) = ids.pop() {
            if visited_ids.insert(id)
                && let Some(ancestor) = store.get_manifest_info(id)?
                && ancestor.generation > info.generation
            {
                if history
                    .read_manifest(id)?
                    .header()
                    .get_landing_term()
                    .is_none()
                {
                    ids.extend(ancestor.parents);
                } else if !select_landed_manifests(store, id, &[&info])?.is_empty() {
                    return Ok(!self.is_in_reopened_head(source, branch)?);
                }
            }
        }
        Ok(false)
    }

    /// Describes `bases`, the merge bases of `heads`, and fails if there is none.
    pub fn describe_merge_bases(
        &self,
        heads: [Id; 2],
        bases: Vec<Id>,
    ) -> ApiResult<MergeBaseResult> {
        let mut newest = None;
        for &id in &bases {
            newest = newest.max(Some((
                self.history.read_manifest(id)?.header().time_microseconds,
                id,
            )));
        }
        let Some((_, id)) = newest else {
            let message = format!(
                "{:.12} and {:.12} have no common ancestor",
                heads[0], heads[1]
            );
            return Err(ApiError::new(ErrorCode::NotFound, message));
        };
        Ok(MergeBaseResult { id, bases })
    }

    /// Attributes each line of the file `path` in the manifest `id`.
    pub fn blame_file(&self, id: Id, path: &[u8]) -> ApiResult<BlameResult> {
        self.find_file(id, path)?;
        let Some(blamed_lines) = self.history.blame_file(id, path)? else {
            let message = format!(
                "{} is binary, or has more than {MAX_TEXT_MERGE_BYTES} bytes or {MAX_TEXT_LINE_COUNT} lines",
                escape_path(path)
            );
            return Err(ApiError::new(ErrorCode::InvalidInput, message)
                .with_hint("`weir log -- PATH` lists the commits that changed it"));
        };
        let mut manifests = HashMap::new();
        let mut lines = Vec::new();
        let mut byte_count = 0;
        for line in blamed_lines {
            let manifest = match manifests.entry(line.id) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.describe_manifest(line.id)?),
            };
            byte_count += (RECORD_BYTES + manifest.author.len() + line.text.len()) as u64;
            FormatError::check_limit("size of the blame", byte_count, MAX_JSON_CONTENT_BYTES)?;
            let text = line.text.strip_suffix(b"\n").unwrap_or(&line.text);
            lines.push(LineRecord {
                id: line.id,
                author: manifest.author.clone(),
                time: manifest.time,
                text: String::from_utf8_lossy(text).into_owned(),
            });
        }
        Ok(BlameResult { lines })
    }
}
