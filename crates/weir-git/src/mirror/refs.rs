//! The refs of a mirror.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::SystemTime;

use weir_format::{Id, Kind};
use weir_os::files::allow_absence;

use super::BRANCH_PREFIX;
use super::selection::{MANIFEST_NAMESPACE, Selection};
use crate::Result;
use crate::export::check_ref_name;
use crate::process::GitRepository;

/// Holds earlier tips of each protected branch, about 1, 2, 4, 8 and so on seconds old. A client that pushes lacks the
/// current tip, and would send its whole history unless it knows one of these.
pub(super) const CHECKPOINT_NAMESPACE: &str = "refs/checkpoints/";
/// With more branches and manifests than this as refs, those of earlier requests are deleted.
const MAX_KEPT_REF_COUNT: usize = 2000;

pub(super) struct MirrorRefs {
    /// The object of each ref, or the empty string if a failed update has left that unknown.
    git_ids: BTreeMap<String, String>,
    pub protected_names: BTreeSet<String>,
    /// When each protected branch got its last checkpoint, in seconds.
    checkpoint_times: BTreeMap<String, u64>,
}

impl MirrorRefs {
    /// Also removes the lock files of a git process that was killed.
    pub(super) fn load(repository: &GitRepository<'_>) -> Result<Self> {
        remove_lock_files(repository)?;
        Ok(Self {
            git_ids: repository.list_refs()?,
            protected_names: BTreeSet::new(),
            checkpoint_times: BTreeMap::new(),
        })
    }

    pub(super) fn get_git_id(&self, name: &str) -> Option<&String> {
        self.git_ids.get(name)
    }

    pub(super) fn iterate_names(&self, prefix: &'static str) -> impl Iterator<Item = &String> {
        let names = self
            .git_ids
            .range(prefix.to_owned()..)
            .map(|(name, _)| name);
        names.take_while(move |name| name.starts_with(prefix))
    }

    /// Sets the refs of `targets`, and deletes the other branches that start with one of `prefixes`.
    pub(super) fn update(
        &mut self,
        repository: &GitRepository<'_>,
        mut targets: BTreeMap<String, String>,
        prefixes: &[String],
        selection: &Selection,
    ) -> Result<()> {
        self.protected_names.clone_from(&selection.protected_names);
        let stale_names = self.list_stale_names(&targets.keys().cloned().collect(), prefixes);
        // One transaction cannot both delete `a` and create `a/b`.
        self.write_refs(
            repository,
            stale_names.into_iter().map(|name| (name, None)).collect(),
        )?;
        targets.retain(|name, git_id| self.git_ids.get(name) != Some(git_id));
        let mut changes = Vec::new();
        for (name, git_id) in targets {
            if selection.committed_names.contains(&name) {
                changes.push((self.choose_checkpoint(&name), Some(git_id.clone())));
            }
            changes.push((name, Some(git_id)));
        }
        self.write_refs(repository, changes)
    }

    fn list_stale_names(&self, new_names: &BTreeSet<String>, prefixes: &[String]) -> Vec<String> {
        let old_names = self
            .iterate_names(BRANCH_PREFIX)
            .chain(self.iterate_names(MANIFEST_NAMESPACE));
        let mut names: Vec<&String> = old_names
            .filter(|name| !new_names.contains(*name))
            .collect();
        if names.len() <= MAX_KEPT_REF_COUNT {
            names.retain(|name| {
                prefixes.iter().any(|prefix| name.starts_with(prefix))
                    || check_ref_name(name, new_names).is_err()
            });
        }
        names.into_iter().cloned().collect()
    }

    /// Returns the ref that keeps the new tip of the branch `name`. Level N is replaced when bit N of the time changes.
    fn choose_checkpoint(&mut self, name: &str) -> String {
        let seconds = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        let is_new = !self.git_ids.contains_key(name);
        let previous_seconds = self.checkpoint_times.insert(name.to_owned(), seconds);
        let changed_bits = seconds ^ previous_seconds.unwrap_or(if is_new { 0 } else { seconds });
        let level = changed_bits.checked_ilog2().unwrap_or(0);
        format!(
            "{CHECKPOINT_NAMESPACE}{:.16}/{level}",
            Id::compute(Kind::Blob, name.as_bytes())
        )
    }

    /// Sets or deletes each ref of `changes`, in one transaction.
    pub(super) fn write_refs(
        &mut self,
        repository: &GitRepository<'_>,
        changes: Vec<(String, Option<String>)>,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let mut transaction = String::new();
        for (name, git_id) in &changes {
            self.git_ids.insert(name.clone(), String::new());
            transaction += &match git_id {
                Some(git_id) => format!("update {name} {git_id}\n"),
                None => format!("delete {name}\n"),
            };
        }
        if let Err(error) = repository.run(&["update-ref", "--stdin"], transaction.as_bytes()) {
            remove_lock_files(repository)?;
            return Err(error);
        }
        for (name, git_id) in changes {
            match git_id {
                Some(git_id) => self.git_ids.insert(name, git_id),
                None => self.git_ids.remove(&name),
            };
        }
        Ok(())
    }
}

/// Only one process at a time writes the refs, so any lock file is that of a killed one.
fn remove_lock_files(repository: &GitRepository<'_>) -> Result<()> {
    for name in ["HEAD.lock", "packed-refs.lock", "packed-refs.new"] {
        allow_absence(fs::remove_file(repository.0.join(name)))?;
    }
    for entry in walkdir::WalkDir::new(repository.0.join("refs")) {
        let path = entry.map_err(std::io::Error::from)?.into_path();
        if path.extension() == Some("lock".as_ref()) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
