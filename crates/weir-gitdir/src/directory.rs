//! The handle of a git directory that weir made.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use weir_os::files::allow_absence;

use crate::barrier::{Barrier, GuardedFile};
use crate::files::{Files, PRIVATE_DIRECTORY};
use crate::graph::CommitGraph;
use crate::pack::{PACK_DIRECTORY, Pack};
use crate::record::{RECORD_FILE, Record};
use crate::refs::{BRANCH_PREFIX, GitHead, Refs};
use crate::update::{build_head, prepare_update};
use crate::{Error, HASH_KIND, Position, RefVersion, Result, Target};

const INITIAL_DIRECTORIES: [&str; 10] = [
    PRIVATE_DIRECTORY,
    "objects",
    "refs",
    "refs/heads",
    "refs/tags",
    "info",
    "hooks",
    // The empty repository that `.weir/.git` links to, so that git skips `.weir`.
    "weir/guard",
    "weir/guard/objects",
    "weir/guard/refs",
];
const INITIAL_FILES: [(&str, &str); 4] = [
    // The condition never holds. It makes git resolve `HEAD` first, and so quote the placeholder of `packed-refs`
    // instead of calling the index corrupt.
    (
        "config",
        "[core]\n\trepositoryformatversion = 0\n\tfilemode = true\n\tbare = false\n\tlogallrefupdates = true\n\
         [includeIf \"onbranch:weir:none\"]\n\tpath = weir/none\n",
    ),
    // weir stores files as they are, so git must not convert them either.
    (
        "info/attributes",
        "* -text -filter -ident !eol !working-tree-encoding\n",
    ),
    ("weir/guard/HEAD", "ref: refs/heads/main\n"),
    (RECORD_FILE, ""),
];

/// A git directory that weir made. The caller must ensure that it has one handle at a time.
pub struct GitDirectory {
    files: Files,
    record: Record,
    /// The inode and mtime of the record's file.
    record_version: (u64, i64, i64),
    barrier: Option<Barrier>,
    /// Whether the next update replaces `HEAD` and the index, even at the recorded position.
    has_moved: bool,
}

/// A change that git has made to what is checked out.
pub struct HeadChange {
    /// The position that the working tree must take.
    pub position: Position,
    head: GitHead,
}

fn get_file_version(metadata: Metadata) -> (u64, i64, i64) {
    (metadata.ino(), metadata.mtime(), metadata.mtime_nsec())
}

impl GitDirectory {
    /// Fills the empty directory `path`. It writes no object, and leaves an update pending.
    pub fn initialize(path: &Path) -> io::Result<()> {
        let files = Files::open(path)?;
        for name in INITIAL_DIRECTORIES {
            files.create_directory(name)?;
        }
        for (name, content) in INITIAL_FILES {
            files.replace_without_sync(name, content.as_bytes())?;
        }
        Barrier::install(&files, false).map(drop)
    }

    /// Whether weir made the git directory at `path`.
    pub fn exists(path: &Path) -> io::Result<bool> {
        Ok(allow_absence(path.join(RECORD_FILE).metadata())?.is_some())
    }

    /// Opens the git directory at the absolute `path`, if weir made it. `should_lease` is as for [`Self::invalidate`].
    pub fn open(path: &Path, should_lease: bool) -> Result<Option<Self>> {
        let Some(metadata) = allow_absence(path.join(RECORD_FILE).metadata())? else {
            return Ok(None);
        };
        let files = Files::open(path)?;
        let mut directory = Self {
            record: Record::load(&files)?,
            record_version: get_file_version(metadata),
            files,
            barrier: None,
            has_moved: false,
        };
        if Barrier::exists(&directory.files)? || directory.has_lost_pack()? {
            directory.invalidate(should_lease)?;
        }
        Ok(Some(directory))
    }

    /// A pack may have been deleted, or missed by a copy of the directory during an update.
    fn has_lost_pack(&self) -> io::Result<bool> {
        for name in &self.record.pack_names {
            if !Pack::exists(&self.files.join(PACK_DIRECTORY).join(name))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the directory has been deleted or replaced, so that this handle must not be used.
    pub fn is_replaced(&self) -> io::Result<bool> {
        let metadata = allow_absence(self.files.join(RECORD_FILE).metadata())?;
        Ok(metadata.map(get_file_version) != Some(self.record_version))
    }

    /// Keeps readers out until the next [`Self::update`]. Call it before the working tree changes.
    ///
    /// With `should_lease` they wait, and each sends this process [`weir_os::lease::LEASE_BREAK_SIGNAL`]. Without it,
    /// or if the kernel refuses the leases, they fail.
    pub fn invalidate(&mut self, should_lease: bool) -> Result<()> {
        if self.barrier.is_none() {
            self.barrier = Some(Barrier::install(&self.files, should_lease)?);
        }
        Ok(())
    }

    /// Makes the pending update replace `HEAD` and the index, even if the working tree returns from `position`.
    pub fn mark_moved(&mut self, position: &Position) -> Result<()> {
        let barrier = self
            .barrier
            .as_ref()
            .expect("`invalidate` must precede `mark_moved`");
        self.has_moved = true;
        let head = build_head(
            &position.branch,
            &vec![HASH_KIND.null(); position.parents.len()],
        );
        Ok(barrier.set_head_length(head.encode().len())?)
    }

    /// Whether [`Self::mark_moved`] has been called since the last update.
    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    /// Whether the directory needs an update before it can be read.
    pub fn is_pending(&self) -> bool {
        self.barrier.is_some()
    }

    /// Whether the pending update can wait for a reader.
    pub fn has_leases(&self) -> bool {
        self.barrier.as_ref().is_some_and(Barrier::has_leases)
    }

    /// Whether a process waits for the pending update.
    pub fn has_reader(&self) -> bool {
        self.barrier.as_ref().is_some_and(Barrier::has_reader)
    }

    /// Returns the position that git shows, or `None` before the first update.
    pub fn get_position(&self) -> Option<&Position> {
        self.record.position.as_ref()
    }

    /// Whether an update at `ref_version` could add refs or history.
    pub fn is_outdated(&self, ref_version: &RefVersion) -> bool {
        self.record.lacks_history || self.record.ref_version != *ref_version
    }

    /// Returns how git has moved `HEAD` since the last update or [`Self::confirm_head_change`].
    ///
    /// The new parents are the nearest commits that weir wrote. So git's own commits count as uncommitted changes.
    pub fn find_head_change(&self) -> Result<Option<HeadChange>> {
        let (Some(old_position), None) = (&self.record.position, &self.barrier) else {
            return Ok(None);
        };
        let refs = Refs::open(
            &self.files,
            &self.files.join(GuardedFile::PackedRefs.get_name()),
        )?;
        let head = refs.read_head(&self.files.join(GuardedFile::Head.get_name()))?;
        if head == self.record.head {
            return Ok(None);
        }
        let mut position = old_position.clone();
        if let Some(branch) = &head.branch {
            position.branch.clone_from(branch);
        }
        // A branch without a commit starts from the files as they were.
        if let Some(commit) = head.commit {
            let graph = CommitGraph::open(&self.files, &self.record)?;
            let find_parents = |head: &GitHead| -> io::Result<Vec<_>> {
                let start_ids =
                    Vec::from_iter(head.commit.iter().chain(&head.merge_commits).copied());
                let mut bases = graph.find_bases(&start_ids)?;
                graph.remove_ancestors(&mut bases);
                Ok(bases.iter().map(|base| base.manifest_id).collect())
            };
            let parents = find_parents(&head)?;
            // Several manifests can be one commit, so the same bases keep the same position.
            if parents != find_parents(&self.record.head)? {
                if parents.is_empty() {
                    return Err(Error::UnrelatedHead(commit));
                }
                position.parents = parents;
            }
        }
        Ok(Some(HeadChange { position, head }))
    }

    /// Returns the name of a branch or stash whose commit exists only in this directory.
    pub fn find_private_ref(&self) -> Result<Option<String>> {
        let packed_refs_path = match &self.barrier {
            Some(barrier) => barrier.locate_previous(GuardedFile::PackedRefs)?,
            None => self.files.join(GuardedFile::PackedRefs.get_name()),
        };
        let commits = self.record.index_commits();
        let mut targets = Refs::open(&self.files, &packed_refs_path)?.list_targets()?;
        targets.retain(|name, id| {
            (name.starts_with(BRANCH_PREFIX) || name == "refs/stash") && !commits.contains_key(id)
        });
        Ok(targets.into_keys().next())
    }

    /// Records that the working tree has taken the position of `change`.
    pub fn confirm_head_change(&mut self, change: HeadChange) -> Result<()> {
        self.save_record(Record {
            position: Some(change.position),
            head: change.head,
            ..self.record.clone()
        })
    }

    fn save_record(&mut self, record: Record) -> Result<()> {
        record.save(&self.files)?;
        self.record = record;
        self.record_version = get_file_version(self.files.join(RECORD_FILE).metadata()?);
        Ok(())
    }

    /// Carries out the pending update, and lets the readers continue. After an error they fail instead, and the update
    /// stays pending for the next handle.
    pub fn update(mut self, target: &Target<'_>) -> Result<Self> {
        let barrier = self
            .barrier
            .take()
            .expect("`invalidate` must precede `update`");
        let mut record = self.record.clone();
        if self.has_lost_pack()? {
            record.commits.clear();
            self.has_moved = true;
        }
        let has_moved = std::mem::take(&mut self.has_moved)
            || record.position.as_ref() != Some(&target.position);
        let content = prepare_update(&self.files, &barrier, &mut record, target, has_moved)?;
        self.save_record(record)?;
        barrier.publish(&content)?;
        Ok(self)
    }
}
