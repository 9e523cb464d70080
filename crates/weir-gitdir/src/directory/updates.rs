//! The order of an update's steps, and which of them run at once (journal/design/git-index.md).

use std::mem::take;
use std::sync::mpsc;

use weir_os::files::sync_directory;

use super::GitDirectory;
use crate::barrier::{Barrier, GuardedFile, GuardedRefs};
use crate::files::PRIVATE_DIRECTORY;
use crate::index_state::IndexVersion;
use crate::index_update::{may_stage_files, stage_files, write_index};
use crate::input::run_beside;
use crate::migration::{migrate_commits, replace_migrated_ids};
use crate::record::{RECORD_FILE, RECORD_VERSION, Record};
use crate::tree::TreeBuilder;
use crate::update::{exclude_metadata_directory, prepare_refs, read_old_state, write_history};
use crate::{IndexState, Result, Target};

impl GitDirectory {
    /// Carries out the pending update, and lets git run again. After an error the update stays pending for the next
    /// handle.
    pub fn update(mut self, target: &Target<'_>) -> Result<Self> {
        let mut barrier = self
            .barrier
            .take()
            .expect("`invalidate` must precede `update`");
        self.has_reset_index_state = false;
        barrier.start_update()?;
        barrier.defer_release(RECORD_FILE);
        let (files, mut record) = (&self.files.clone(), self.record.clone());
        let head_id = target.position.parents.first().copied();
        let prepared =
            (self.prepared_trees.take()).filter(|trees| trees.is_usable(&record, head_id));
        if record.version < RECORD_VERSION {
            migrate_commits(files, &barrier, &mut record, target)?;
            if !record.migrated_ids.is_empty() {
                // Nothing can restore a graft.
                record.packs.sync_packs(files)?;
                self.save_record(record.clone())?;
                sync_directory(&files.join(PRIVATE_DIRECTORY))?;
            }
        }
        replace_migrated_ids(files, &barrier, &mut record)?;
        exclude_metadata_directory(files)?;
        let has_moved =
            take(&mut self.has_moved) || record.position.as_ref() != Some(&target.position);
        let old = read_old_state(files, &barrier, &mut record, target, has_moved)?;
        // Unless the tree has moved, git keeps its index.
        let has_moved = has_moved || !barrier.locate_previous(GuardedFile::Index)?.try_exists()?;
        let mut old_index = None;
        if has_moved {
            // If the process dies after it has saved `record`, the next update must not keep the old index.
            barrier.discard_index()?;
            old_index = Some(take(&mut self.old_index));
        }
        (self.index_version, self.old_index.index) = (None, None);

        // The other commits are near this one.
        let (mut trees, changes) = match prepared {
            Some(prepared) => {
                if let Some(old_index) = &mut old_index {
                    let may_stage = may_stage_files(target, &record.index);
                    old_index.diff = prepared.index_diff.filter(|_| !may_stage);
                    old_index.mounted_stats = prepared.mounted_stats;
                }
                (prepared.builder, prepared.changes)
            }
            None => {
                let trees = TreeBuilder::open(files, &record, target.history, target.shared_packs)?;
                let changes = target.history.diff(trees.manifest_id, head_id)?;
                (trees, changes.into())
            }
        };
        let changes = &*changes;
        let (kept_state, needs_blobs) = (&record.index.clone(), take(&mut record.has_lost_pack));
        // The index needs the trees, and the refs do not need the index.
        let (sender, receiver) = mpsc::channel();
        let write_objects_and_refs = || {
            let sender = sender;
            trees.apply_changes(head_id, changes)?;
            let history = write_history(files, &mut record, target, &old, &mut trees)?;
            let staged = (has_moved || needs_blobs)
                .then(|| stage_files(target, kept_state, &mut trees))
                .transpose()?;
            let finish_pack = trees.objects.detach_pack();
            // The other thread reports its own failure.
            let _ = sender.send(staged.map(|staged| (staged, trees)));
            record.packs = finish_pack()?;
            let refs = prepare_refs(files, &mut record, target, (old, history), has_moved)?;
            self.publish_refs(record, &refs, &barrier, has_moved)
        };
        let write_new_index = old_index.map(|old| {
            let mut files = files.clone();
            files.temporary_prefix = "next";
            let receive_trees = move || receiver.recv().ok().flatten();
            move || write_index(&files, target, (old, kept_state), changes, receive_trees)
        });
        let ((), index) = run_beside(write_objects_and_refs, write_new_index)?;
        let index = index.flatten();
        // Reading that index would find nothing.
        if let Some((path, true)) = &index
            && target.position.parents.len() == 1
            && self.record.index == IndexState::default()
        {
            self.index_version = IndexVersion::read(path)?;
        } else if let Some((path, _)) = &index
            && !target.merged_files.is_empty()
        {
            self.merge_index_version = IndexVersion::read(path)?;
        }
        barrier.publish_index(index.as_ref().map(|(path, _)| &**path))?;
        Ok(self)
    }

    /// Durably writes `record` and then `refs`. If the tree `has_moved`, it deletes the obsolete packs in between.
    fn publish_refs(
        &mut self,
        record: Record,
        refs: &GuardedRefs,
        barrier: &Barrier,
        has_moved: bool,
    ) -> Result<()> {
        if has_moved {
            barrier.exclude_index_writers()?;
        }
        // The record's fsync then makes the one commit of the file system's journal that all three need.
        let head = self.files.stage_file("head", &refs.head)?;
        let packed_refs = self.files.stage_file("refs", &refs.packed_refs)?;
        let sync_head = move || Ok(head.sync_content()?);
        let ((), head) = run_beside(|| self.save_record(record), Some(sync_head))?;
        let text = [&refs.head[..], b"\n", &refs.packed_refs].concat();
        if has_moved
            && let Err(error) =
                take(&mut self.obsolete_packs).delete_packs(&self.files, &self.record, Some(&text))
        {
            tracing::info!(%error, "cannot delete obsolete git packs");
        }
        // On ext4 without a journal, this fsync also writes the record's rename, which must precede the others.
        let packed_refs = packed_refs.sync_content()?;
        Ok(barrier.publish_refs(head.expect("`sync_head` has run"), packed_refs)?)
    }
}
