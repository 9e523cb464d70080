//! Moving the refs of a git repository, and the working trees that have them checked out.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use bstr::ByteSlice;
use weir_format::Id;

use super::ExportedRef;
use super::refs::choose_head_ref;
use crate::id_map::IdMap;
use crate::process::GitRepository;
use crate::{Bridge, Result, Warning, WarningKind};

/// Where the commit of a git branch came from.
enum CommitOrigin {
    /// An export wrote it, from a manifest that is visible here.
    Exported,
    Imported,
    /// It is work that this leaf lacks.
    Unknown,
}

/// The refs of a git repository before an export.
pub(super) struct GitRefs<'a> {
    repository: &'a GitRepository<'a>,
    id_map: &'a IdMap,
    git_ids: BTreeMap<String, String>,
    /// The directory in which each branch is checked out.
    worktrees: HashMap<String, PathBuf>,
}

impl<'a> GitRefs<'a> {
    pub(super) fn read(repository: &'a GitRepository<'a>, id_map: &'a IdMap) -> Result<Self> {
        let listing = repository.run(&["worktree", "list", "--porcelain"], b"")?;
        let mut worktrees = HashMap::new();
        for (ref_name, directory) in listing.split_str("\n\n").filter_map(parse_worktree) {
            if directory.try_exists()? {
                worktrees.insert(ref_name, directory);
            }
        }
        Ok(Self {
            repository,
            id_map,
            git_ids: repository.list_refs()?,
            worktrees,
        })
    }

    pub(super) fn list_names(&self) -> BTreeSet<String> {
        self.git_ids.keys().cloned().collect()
    }

    pub(super) fn list_targets(&self) -> HashSet<&String> {
        self.git_ids.values().collect()
    }

    /// Moves each of `refs` to its commit in `new_git_ids`. No commit becomes unreachable.
    ///
    /// A branch that is checked out moves with its files. Otherwise the next commit there would undo the export.
    pub(super) fn update(
        &self,
        bridge: &Bridge<'_>,
        refs: &mut [ExportedRef],
        new_git_ids: &HashMap<Id, String>,
        warnings: &mut Vec<Warning>,
    ) -> Result<()> {
        let mut resets = String::new();
        for exported in refs {
            let new_git_id = &new_git_ids[&exported.id];
            match self.git_ids.get(&exported.ref_name) {
                Some(old_git_id) if old_git_id == new_git_id => continue,
                Some(old_git_id) if !self.repository.is_ancestor(old_git_id, new_git_id)? => {
                    self.resolve_divergence(bridge, exported, [old_git_id, new_git_id], warnings)?;
                }
                _ => {}
            }
            if let Some(directory) = self.worktrees.get(&exported.ref_name) {
                let arguments = [
                    "merge",
                    "--ff-only",
                    "--quiet",
                    "--no-autostash",
                    "--no-overwrite-ignore",
                    new_git_id,
                ];
                GitRepository(directory).run(&arguments, b"")?;
            }
            resets += &format!("reset {}\nfrom {new_git_id}\n\n", exported.ref_name);
        }
        // fast-import moves the refs that can move forward, and fails if there is any other.
        self.repository
            .run(&["fast-import", "--quiet"], resets.as_bytes())?;
        Ok(())
    }

    /// Replaces a git branch that cannot move forward if an export wrote its commit. If weir only imported that commit,
    /// the branch stays, and `exported` gets another ref.
    fn resolve_divergence(
        &self,
        bridge: &Bridge<'_>,
        exported: &mut ExportedRef,
        [old_git_id, new_git_id]: [&str; 2],
        warnings: &mut Vec<Warning>,
    ) -> Result<()> {
        let ref_name = exported.ref_name.clone();
        let branch = ref_name.strip_prefix("refs/heads/").unwrap_or(&ref_name);
        match self.find_origin(bridge, old_git_id)? {
            CommitOrigin::Unknown => {}
            CommitOrigin::Exported
                if !self.worktrees.contains_key(&ref_name)
                    && !self.repository.is_ancestor(new_git_id, old_git_id)? =>
            {
                let backup_name = format!("refs/weir/replaced/{old_git_id}");
                let transaction = format!(
                    "update {backup_name} {old_git_id}\nupdate {ref_name} {new_git_id} {old_git_id}\n"
                );
                self.repository
                    .run(&["update-ref", "--stdin"], transaction.as_bytes())?;
                let message = format!(
                    "its name now means a head that does not descend from its last export, which is kept as {backup_name}"
                );
                warnings.push(Warning::new(WarningKind::Branch, branch, message));
            }
            CommitOrigin::Exported | CommitOrigin::Imported => {
                exported.ref_name = choose_head_ref(
                    branch,
                    exported.id,
                    "the git branch has commits that it lacks",
                    warnings,
                );
            }
        }
        Ok(())
    }

    fn find_origin(&self, bridge: &Bridge<'_>, git_id: &str) -> Result<CommitOrigin> {
        if let Some(id) = self.id_map.find_manifest(git_id)?
            && bridge.is_visible(id)?
        {
            return Ok(CommitOrigin::Exported);
        }
        match bridge.store.find_imported(&[git_id.to_owned()])?[0] {
            Some(_) => Ok(CommitOrigin::Imported),
            None => Ok(CommitOrigin::Unknown),
        }
    }
}

/// Returns the branch and the directory in one record of `git worktree list --porcelain`.
fn parse_worktree(record: &[u8]) -> Option<(String, PathBuf)> {
    let find_value = |label: &str| {
        record
            .lines()
            .find_map(|line| line.strip_prefix(label.as_bytes()))
    };
    Some((
        find_value("branch ")?.to_str().ok()?.to_owned(),
        OsStr::from_bytes(find_value("worktree ")?).into(),
    ))
}
