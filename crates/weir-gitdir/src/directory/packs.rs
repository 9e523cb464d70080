//! The repair and the maintenance of a git directory's packs.

use std::io;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashSet;
use gix_object::Kind;
use weir_history::History;
use weir_os::confinement::run_unconfined;

use super::GitDirectory;
use crate::pack_set::{ALTERNATE_DIRECTORY, MAX_PRIVATE_PACK_COUNT};
use crate::prune::PackMaintenance;
use crate::record::{RECORD_VERSION, Record};
use crate::shallow::disable_local_clones;
use crate::tree::TreeBuilder;
use crate::{Result, SharedPacks};

impl GitDirectory {
    /// Writes the objects of every recorded commit again, if a pack is missing or truncated. They keep their ids, so private commits
    /// keep their parents (journal/design/git-faults.md).
    pub fn restore_lost_objects(
        &mut self,
        history: &History,
        shared_packs: &Arc<SharedPacks>,
    ) -> Result<()> {
        if !std::mem::replace(&mut self.has_checked_packs, true) {
            self.delete_damaged_packs(false);
            // `git fetch --unshallow` undoes this.
            if let Err(error) = disable_local_clones(&self.files) {
                tracing::info!(%error, "cannot create .git/shallow");
            }
        }
        if !self.record.packs.has_lost_pack(&self.files)? {
            return Ok(());
        }
        self.prepared_trees = None;
        // The lost pack may have been a link.
        let shared = shared_packs.clone();
        if let Err(error) = run_unconfined(move || shared.delete_truncated_packs()) {
            tracing::info!(%error, "cannot check the shared git packs");
        }
        let mut record = self.record.clone();
        let commits = std::mem::take(&mut record.commits);
        let mut trees = TreeBuilder::open(&self.files, &record, history, shared_packs)?;
        let mut lost_ids = HashSet::default();
        for commit in commits {
            let mut is_present = trees.objects.contains(commit.git_id);
            // A reclone may have dropped the manifest.
            if let Ok(manifest) = history.read_manifest(commit.manifest_id) {
                let tree_id = trees.write_manifest_tree(Some(commit.manifest_id))?;
                let object = commit.encode(&manifest, tree_id, &record.directory_id);
                is_present |= trees.objects.write_object(Kind::Commit, &object)? == commit.git_id;
            }
            is_present &= !commit.parents.iter().any(|id| lost_ids.contains(id));
            // The migration replaces the commits of an earlier release, which had another encoding.
            if is_present || record.version < RECORD_VERSION {
                record.commits.push(commit);
            } else {
                lost_ids.insert(commit.git_id);
            }
        }
        (record.packs, record.has_lost_pack) = (trees.objects.detach_pack()()?, true);
        self.save_record(record)
    }

    /// Keeps the links to the shared packs outside the directory, whose user must not change them (I15). git reads them at
    /// [`crate::LINK_MOUNT_DIRECTORY`], which must be a read-only view of [`ALTERNATE_DIRECTORY`] in `public_directory`.
    pub fn use_read_only_links(&mut self, public_directory: &Path) {
        self.files.alternate_path = Some(public_directory.join(ALTERNATE_DIRECTORY));
        self.delete_damaged_packs(true);
    }

    pub(super) fn delete_damaged_packs(&self, may_follow_power_loss: bool) {
        let packs = &self.record.packs;
        if let Err(error) = packs.delete_damaged_packs(&self.files, may_follow_power_loss) {
            tracing::warn!(%error, "cannot check the git packs");
        }
    }

    /// Returns the work that the last update has left, unless another is pending.
    pub fn start_maintenance(&self) -> Option<PackMaintenance> {
        (!self.is_pending()).then(|| PackMaintenance::new(self.files.clone(), self.record.clone()))
    }

    /// Marks the packs that `maintenance`, which has run, replaces. The next move deletes them. Returns false if it must be repeated.
    pub fn finish_maintenance(&mut self, maintenance: PackMaintenance) -> io::Result<bool> {
        if self.is_pending() || self.is_replaced()? {
            return Ok(false);
        }
        let (record, mut obsolete) = (
            self.record.clone(),
            std::mem::take(&mut self.obsolete_packs),
        );
        let result = maintenance.finish(&record, &mut obsolete, |packs| {
            (self.save_record(Record {
                packs,
                ..record.clone()
            }))
            .map_err(io::Error::other)
        });
        self.obsolete_packs = obsolete;
        result
    }

    /// Deletes the marked packs now, unless an update is pending. A concurrent `git fsck` or `git gc` may fail.
    pub fn delete_obsolete_packs(&mut self) -> io::Result<()> {
        if self.is_pending() || self.is_replaced()? {
            return Ok(());
        }
        std::mem::take(&mut self.obsolete_packs).delete_packs(&self.files, &self.record, None)
    }

    /// Whether updates have left no time for maintenance, so that the next one must wait for it.
    pub fn is_maintenance_overdue(&self) -> bool {
        self.record.packs.private_names.len() > 2 * MAX_PRIVATE_PACK_COUNT
    }
}
