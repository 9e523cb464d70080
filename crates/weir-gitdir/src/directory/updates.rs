//! The order of the steps that end a barrier.

use weir_os::files::sync_directory;

use super::GitDirectory;
use crate::barrier::{Barrier, GuardedRefs};
use crate::files::PRIVATE_DIRECTORY;
use crate::index_state::IndexVersion;
use crate::migration::{migrate_commits, replace_migrated_ids};
use crate::prune::ObsoletePacks;
use crate::record::{RECORD_VERSION, Record};
use crate::update::prepare_update;
use crate::{IndexState, Result, Target};

impl GitDirectory {
    /// Carries out the pending update, and lets git run again. After an error the update stays pending for the next
    /// handle.
    pub fn update(mut self, target: &Target<'_>) -> Result<Self> {
        let barrier = self
            .barrier
            .take()
            .expect("`invalidate` must precede `update`");
        barrier.start_update()?;
        let mut record = self.record.clone();
        if record.version < RECORD_VERSION {
            migrate_commits(&self.files, &barrier, &mut record, target)?;
            if !record.migrated_ids.is_empty() {
                // Nothing can restore a graft.
                record.packs.sync_packs(&self.files)?;
                self.save_record(record.clone())?;
                sync_directory(&self.files.join(PRIVATE_DIRECTORY))?;
            }
        }
        replace_migrated_ids(&self.files, &barrier, &mut record)?;
        let has_moved = std::mem::take(&mut self.has_moved)
            || record.position.as_ref() != Some(&target.position);
        let options = (has_moved, &mut self.old_index);
        let (refs, index) = prepare_update(&self.files, &barrier, &mut record, target, options)?;
        self.index_version = None;
        self.release_index();
        let Some(index) = index else {
            self.publish_refs(record, &refs, &barrier, ObsoletePacks::default())?;
            barrier.publish_index(None)?;
            return Ok(self);
        };
        let equals_head = index.equals_head() && target.position.parents.len() == 1;
        barrier.exclude_index_writers()?;
        let (files, obsolete) = (self.files.clone(), std::mem::take(&mut self.obsolete_packs));
        let index_path = index.write(&files, target, || {
            self.publish_refs(record, &refs, &barrier, obsolete)
        })?;
        // Reading that index would find nothing.
        if equals_head && self.record.index == IndexState::default() {
            self.index_version = IndexVersion::read(&index_path)?;
        }
        barrier.publish_index(Some(&index_path))?;
        self.old_index.verifies_checksum = false;
        self.old_index.rewritten_paths.clear();
        Ok(self)
    }

    /// Durably writes `record` and then `refs`, and deletes the `obsolete` packs in between.
    fn publish_refs(
        &mut self,
        record: Record,
        refs: &GuardedRefs,
        barrier: &Barrier,
        obsolete: ObsoletePacks,
    ) -> Result<()> {
        // The record's fsync then makes the one commit of the file system's journal that all three need.
        let head = self.files.stage_file("head", &refs.head)?;
        let packed_refs = self.files.stage_file("refs", &refs.packed_refs)?;
        self.save_record(record)?;
        let text = [&refs.head[..], b"\n", &refs.packed_refs].concat();
        if let Err(error) = obsolete.delete_packs(&self.files, &self.record, Some(&text)) {
            tracing::info!(%error, "cannot delete obsolete git packs");
        }
        Ok(barrier.publish_refs(head, packed_refs)?)
    }
}
