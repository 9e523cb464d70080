//! Records what lets a recovery tell an agent's deletion or reverted file from a lost write.
//!
//! Timestamps read after a power loss are no evidence: an inode can reach the disk without its data
//! (journal/working-tree-durability.md).

use std::collections::BTreeMap;

use weir_format::FileState;
use weir_format::path::{iterate_ancestors, split_path};
use weir_history::Change;

use crate::Result;
use crate::journal::ReplacedPaths;
use crate::open_tree::OpenTree;

impl OpenTree {
    /// Durably journals what the agent left at those of `observations` that a recovery would check.
    pub fn record_edits<'a>(
        &mut self,
        observations: impl Iterator<Item = (&'a [u8], Option<FileState>)>,
    ) -> Result<()> {
        let Some(transition) = self.journal.transitions.last() else {
            return Ok(());
        };
        let mut edits: BTreeMap<&[u8], Option<FileState>> = observations.collect();
        edits.retain(|&path, file| transition.find_listed_state(path) != Some(*file));
        let unsynced_paths = self.select_unsynced_paths(edits.keys().copied());
        edits.retain(|path, _| unsynced_paths.contains(path));
        match self.journal.transitions.last_mut() {
            Some(transition) if !edits.is_empty() => {
                transition
                    .edits
                    .extend(edits.into_iter().map(|(path, file)| (path.to_vec(), file)));
                self.save_journal_durably()
            }
            _ => Ok(()),
        }
    }

    /// Returns the modified paths of a commit that the agent may have replaced instead of overwritten: those in a
    /// directory that has changed since the tree was last without changes.
    pub(super) fn list_replaced_paths(&self, changes: &[Change]) -> ReplacedPaths {
        let mut cursor = self.create_cursor();
        let mut is_unchanged = |directory: &[u8]| {
            let stat = cursor.stat(directory).ok().flatten();
            stat.zip(self.clean_time)
                .is_some_and(|(stat, clean_time)| stat.changed < clean_time)
        };
        let mut is_entry_unchanged = |path: &[u8]| match split_path(path).0 {
            b"" => is_unchanged(b"."),
            // Renaming a directory changes its own ctime.
            _ => iterate_ancestors(path).all(&mut is_unchanged),
        };
        let modifications = changes
            .iter()
            .filter(|change| change.old.is_some() && change.new.is_some());
        let mut replaced_paths = ReplacedPaths::default();
        replaced_paths.extend(
            modifications
                .map(|change| &*change.path)
                .filter(|path| !is_entry_unchanged(path)),
        );
        replaced_paths
    }
}
