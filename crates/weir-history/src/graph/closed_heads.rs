//! What the name of a branch without an open head means (journal/bugs/git-bridge/landed-branch-resolves-to-older-commit.md).

use weir_format::{Id, ManifestHeader};

use crate::{History, HistoryError, Result};

/// Marks a manifest that only gives a branch a head, or closes one. In git it is its parent.
pub const REF_EXTENSION: &str = "git-ref";
/// The value of [`REF_EXTENSION`] in a manifest that closes a head because git has deleted its branch. In any other
/// closing manifest, git has moved the branch to another commit.
pub const DELETED_REF_VALUE: &[u8] = b"deleted";
/// How many of a branch's newest closed heads [`History::select_last_closed_head`] compares.
pub const MAX_COMPARED_CLOSED_HEAD_COUNT: usize = 256;

impl History {
    /// Returns the one of a branch's closed `heads`, newest first, at which the branch ended. That is the landed or
    /// deleted one with the highest number. Without numbers it is the newest that has landed or was deleted, or else
    /// that git has not replaced, unless a head of either kind continues its commit.
    /// An abandoned head never takes precedence over a landed one.
    pub fn select_last_closed_head(
        &self,
        heads: impl IntoIterator<Item = Id>,
    ) -> Result<Option<Id>> {
        let mut heads = Vec::from_iter(heads.into_iter().take(MAX_COMPARED_CLOSED_HEAD_COUNT));
        if heads.len() < 2 {
            return Ok(heads.first().copied());
        }
        let is_landed_or_deleted =
            |header: &ManifestHeader| header.get_landed_source().is_some() || is_deletion(header);
        let mut numbers = Vec::new();
        for &head in &heads {
            let manifest = self.read_manifest(head)?;
            let header = manifest.header();
            numbers.push(is_landed_or_deleted(header).then(|| header.get_landing_number()));
        }
        // Several heads have the highest number if one landing or deletion closed them all.
        let highest = numbers.iter().copied().max().flatten();
        let mut numbers = numbers.into_iter();
        heads.retain(|_| {
            numbers
                .next()
                .flatten()
                .is_none_or(|number| Some(number) == highest)
        });
        let is_kept_by_git = |header: &ManifestHeader| {
            (header.extensions.get(REF_EXTENSION)).is_none_or(|value| value == DELETED_REF_VALUE)
        };
        let mut last_head = None;
        for is_eligible in [is_landed_or_deleted, is_kept_by_git] {
            for &head in &heads {
                let is_later = match last_head {
                    Some(last_head) => {
                        self.continues_closed_head(head, last_head)?
                            || self.continues_empty_landing(head, last_head, &heads)?
                    }
                    None => true,
                };
                if is_later && is_eligible(self.read_manifest(head)?.header()) {
                    last_head = Some(head);
                }
            }
            if let Some(head) = last_head
                && self
                    .read_manifest(head)?
                    .header()
                    .get_landed_source()
                    .is_some()
            {
                break;
            }
        }
        Ok(last_head.or(heads.first().copied()))
    }

    /// Whether `head` closes a proper descendant of the commit that `earlier_head` closes.
    fn continues_closed_head(&self, head: Id, earlier_head: Id) -> Result<bool> {
        let node = self.get_visible_node(head)?;
        let earlier_node = self.get_visible_node(earlier_head)?;
        let [commit] = earlier_node.parents[..] else {
            return Ok(false);
        };
        Ok(
            (!node.has_complete_history || node.generation > earlier_node.generation)
                && node.parents != [commit]
                && self.repository().get_graph_node(commit)?.is_some()
                && self.find_independent_heads(&[commit, head])? == [head],
        )
    }

    /// Whether `earlier_head` closes a landed manifest that only points at a commit, and `head` a landed descendant of
    /// that commit. After a deletion among `heads`, the commit may have been pushed later, so the times decide.
    fn continues_empty_landing(&self, head: Id, earlier_head: Id, heads: &[Id]) -> Result<bool> {
        let find_source =
            |id| -> Result<_> { Ok(self.read_manifest(id)?.header().get_landed_source()) };
        let skip_pointers = |id| match self.skip_ref_manifests(id) {
            Err(HistoryError::HistoryMissing { .. }) => Ok(id),
            result => result,
        };
        let Some(pointer) = find_source(earlier_head)? else {
            return Ok(false);
        };
        let commit = skip_pointers(pointer)?;
        if commit == pointer {
            return Ok(false);
        }
        match find_source(head)? {
            Some(source) if skip_pointers(source)? != commit => {}
            _ => return Ok(false),
        }
        for &other in heads {
            if is_deletion(self.read_manifest(other)?.header()) {
                return Ok(false);
            }
        }
        Ok(self.find_independent_heads(&[commit, head])? == [head])
    }
}

fn is_deletion(header: &ManifestHeader) -> bool {
    (header.extensions.get(REF_EXTENSION)).is_some_and(|value| value == DELETED_REF_VALUE)
}
