//! Importing the commits of a push.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use bstr::ByteSlice;
use tempfile::TempDir;
use weir_format::{Id, validate_branch, validate_tag_name};
use weir_history::RecordSink;
use weir_protocol::Tag;

use super::{BRANCH_PREFIX, Mirror, RefOutcome, RefUpdate, read_command_output};
use crate::import::StoredCommits;
use crate::process::GitRepository;
use crate::ref_manifests::RefManifestWriter;
use crate::tags::TAG_PREFIX;
use crate::{Bridge, ImportOptions, Result, Warning, skip_ref_manifests};

/// What remains to be done for a ref once the commits of a push are stored.
#[derive(Debug)]
pub enum RefChange {
    /// Nothing: the unprotected branch has its new head, or is closed.
    Finished,
    /// A landing on a protected branch.
    Landing {
        /// The branch.
        branch: String,
        /// The manifest of the commit, and then the heads that only point at it. Checks may be recorded for any.
        sources: Vec<Id>,
    },
    /// The creation of a tag.
    Tag(Tag),
    /// Nothing: the update is refused, for this reason.
    Refused(String),
}

/// The result of [`Mirror::import_push`].
#[derive(Debug)]
pub struct ImportedPush {
    /// One for each update.
    pub changes: Vec<RefChange>,
    /// What was left out or changed.
    pub warnings: Vec<Warning>,
}

impl Mirror {
    /// Sends the commits of `updates` to `sink`, and moves unprotected branches. `pack` is read from its position.
    ///
    /// The manifest of each ref is written even if it exists, so that a flush of `sink` confirms it.
    pub fn import_push(
        &self,
        bridge: &Bridge<'_>,
        updates: &[RefUpdate],
        pack: File,
        sink: &dyn RecordSink,
    ) -> Result<ImportedPush> {
        let directory = self.create_push_repository()?;
        let importer = PushImporter {
            mirror: self,
            bridge,
            repository: GitRepository(directory.path()),
            sink,
        };
        if updates.iter().any(|update| update.new_id.is_some()) {
            let arguments = ["index-pack", "--stdin", "--fix-thin"];
            let mut command = importer.repository.build_command(&arguments)?;
            command.stdin(pack);
            read_command_output(command, arguments[0])?;
        }
        importer.import_updates(updates)
    }

    /// Returns a repository without refs that borrows the mirror's objects.
    fn create_push_repository(&self) -> Result<TempDir> {
        let directory = tempfile::tempdir_in(&self.push_directory)?;
        let format = self
            .get_repository()
            .run(&["rev-parse", "--show-object-format"], b"")?;
        let format_option = format!("--object-format={}", format.trim().as_bstr());
        GitRepository(directory.path()).run(
            &["init", "--quiet", "--bare", "--template=", &format_option],
            b"",
        )?;
        let object_directory = self.git_directory.join("objects").canonicalize()?;
        fs::write(
            directory.path().join("objects/info/alternates"),
            object_directory.as_os_str().as_bytes(),
        )?;
        symlink(
            object_directory.with_file_name("lfs"),
            directory.path().join("lfs"),
        )?;
        Ok(directory)
    }
}

/// A ref as the mirror has it before a push.
struct CurrentRef {
    git_id: Option<String>,
    /// The open head that the branch's name means.
    head: Option<Id>,
    is_protected: bool,
}

struct PushImporter<'a> {
    mirror: &'a Mirror,
    bridge: &'a Bridge<'a>,
    /// It has the pushed objects.
    repository: GitRepository<'a>,
    sink: &'a dyn RecordSink,
}

impl PushImporter<'_> {
    fn import_updates(&self, updates: &[RefUpdate]) -> Result<ImportedPush> {
        let current_refs = self.read_current_refs(updates)?;
        let mut outcomes = Vec::new();
        let mut transaction = String::new();
        for (update, current) in updates.iter().zip(&current_refs) {
            let outcome = self.check_update(update, current)?;
            if let (Ok(()), Some(new_id)) = (&outcome, &update.new_id) {
                transaction += &format!("create {} {new_id}\n", update.name);
                if update.name.starts_with(BRANCH_PREFIX) {
                    self.mirror.state.lock().named_refs.insert(&update.name);
                }
            }
            outcomes.push(outcome);
        }
        self.repository
            .run(&["update-ref", "--stdin"], transaction.as_bytes())?;
        let options = ImportOptions::default();
        let stored = self.bridge.import_commits(
            self.repository.0,
            &self.mirror.id_map,
            &options,
            self.sink,
        )?;
        let mut changes = Vec::new();
        for ((update, current), outcome) in updates.iter().zip(&current_refs).zip(outcomes) {
            changes.push(match outcome {
                Ok(()) => self.apply_update(update, current, &stored)?,
                Err(reason) => RefChange::Refused(reason),
            });
        }
        self.sink.flush()?;
        Ok(ImportedPush {
            changes,
            warnings: stored.warnings.into_iter().collect(),
        })
    }

    fn read_current_refs(&self, updates: &[RefUpdate]) -> Result<Vec<CurrentRef>> {
        let names = Vec::from_iter(updates.iter().map(|update| update.name.clone()));
        let mut state = self.mirror.state.lock();
        let heads = self.mirror.update_refs(self.bridge, &mut state, &names)?;
        let read_ref = |name: &String| CurrentRef {
            git_id: state.refs.get_git_id(name).cloned(),
            head: heads.get(name).copied(),
            is_protected: state.refs.protected_names.contains(name),
        };
        Ok(names.iter().map(read_ref).collect())
    }

    fn check_update(&self, update: &RefUpdate, current: &CurrentRef) -> Result<RefOutcome> {
        let refuse = |reason: &dyn ToString| Ok(Err(reason.to_string()));
        if let Some(tag) = update.name.strip_prefix(TAG_PREFIX) {
            if let Err(error) = validate_tag_name(tag) {
                return refuse(&error);
            }
            if update.new_id.is_none()
                || (current.git_id.is_some() && current.git_id != update.new_id)
            {
                return refuse(&"a tag never moves, and cannot be deleted");
            }
            if current.git_id.is_none()
                && !self.bridge.store.list_heads(Some(tag), true)?.is_empty()
            {
                return refuse(&"a branch has this name");
            }
            return Ok(Ok(()));
        }
        let Some(branch) = update.name.strip_prefix(BRANCH_PREFIX) else {
            return refuse(&"weir keeps only branches and tags");
        };
        if let Err(error) = validate_branch(branch) {
            return refuse(&error);
        }
        // A client that was shown the current commit has checked the ancestry, unless its push is forced.
        match (&current.git_id, &update.new_id) {
            (_, None) if current.is_protected => refuse(&"a protected branch cannot be deleted"),
            _ if current.is_protected || current.git_id == update.old_id => Ok(Ok(())),
            (None, _) => Ok(Ok(())),
            (Some(git_id), Some(new_id)) if self.repository.is_ancestor(git_id, new_id)? => {
                Ok(Ok(()))
            }
            _ if self.bridge.store.list_heads(Some(branch), true)?.is_empty() => Ok(Ok(())),
            _ => refuse(&format!(
                "the branch has other commits; run `git pull origin {branch}` first"
            )),
        }
    }

    fn apply_update(
        &self,
        update: &RefUpdate,
        current: &CurrentRef,
        stored: &StoredCommits,
    ) -> Result<RefChange> {
        let id = stored.refs.get(&update.name).copied().flatten();
        if let Some(new_id) = &update.new_id {
            let Some(id) = id else {
                return Ok(RefChange::Refused("it names no commit".to_owned()));
            };
            // This also proves that a manifest which was found by its git id has that commit's content.
            let commit_id = self
                .repository
                .run(&["rev-parse", &format!("{new_id}^{{commit}}")], b"")?;
            if self.mirror.export_commits(self.bridge, &[id])?[&id].as_bytes() != commit_id.trim() {
                let reason =
                    "weir would give this commit another git id; `weir git import` accepts that";
                return Ok(RefChange::Refused(reason.to_owned()));
            }
            self.sink
                .write_manifest(&self.bridge.history.read_manifest(id)?)?;
        }
        let Some(branch) = update.name.strip_prefix(BRANCH_PREFIX) else {
            return Ok(stored
                .build_tag(&update.name)
                .map_or_else(RefChange::Refused, RefChange::Tag));
        };
        if let Some(id) = id.filter(|_| current.is_protected) {
            let sources = self.list_landing_sources(id, update)?;
            return Ok(RefChange::Landing {
                branch: branch.to_owned(),
                sources,
            });
        }
        let writer = RefManifestWriter {
            bridge: self.bridge,
            sink: self.sink,
        };
        writer.replace_head(branch, current.head, id)?;
        Ok(RefChange::Finished)
    }

    fn list_landing_sources(&self, id: Id, update: &RefUpdate) -> Result<Vec<Id>> {
        let mut sources = vec![id];
        let state = self.mirror.state.lock();
        for name in state.refs.iterate_names(BRANCH_PREFIX) {
            if state.refs.get_git_id(name) != update.new_id.as_ref() {
                continue;
            }
            for head in self
                .bridge
                .store
                .list_heads(name.strip_prefix(BRANCH_PREFIX), true)?
            {
                if head.id != id && skip_ref_manifests(self.bridge.history, head.id)? == id {
                    sources.push(head.id);
                }
            }
        }
        Ok(sources)
    }
}
