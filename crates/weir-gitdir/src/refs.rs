//! Reads `HEAD` and the refs, and replaces those that weir owns. They are all in `packed-refs`, so one placeholder covers them.

use std::collections::BTreeMap;
use std::io::ErrorKind::{InvalidFilename, IsADirectory};
use std::path::{Path, PathBuf};
use std::{fs, io};

use bstr::{BString, ByteSlice};
use gix_hash::ObjectId;
use gix_ref::packed;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;
use weir_format::path::is_within;
use weir_os::files::{allow_absence, sync_directory};

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::{Files, delete_file};
use crate::input::read_file;

pub(crate) const BRANCH_PREFIX: &str = "refs/heads/";
pub(crate) const MERGE_HEAD_FILE: &str = "MERGE_HEAD";
/// git reads no more refs to resolve one.
const MAX_SYMBOLIC_REF_DEPTH: usize = 5;

/// What git has checked out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GitHead {
    /// `None` if `HEAD` is detached.
    pub branch: Option<String>,
    /// `None` if the branch has no commit.
    pub commit: Option<ObjectId>,
    /// The other parents of a merge in progress.
    pub merge_commits: Vec<ObjectId>,
}

impl GitHead {
    pub(crate) fn get_ref_name(&self) -> Option<String> {
        self.branch
            .as_ref()
            .map(|branch| format!("{BRANCH_PREFIX}{branch}"))
    }

    /// Returns the content of the file `HEAD`.
    pub(crate) fn encode(&self) -> Vec<u8> {
        match (self.get_ref_name(), self.commit) {
            (Some(name), _) => format!("ref: {name}\n").into(),
            (None, commit) => encode_id_lines(commit),
        }
    }
}

pub(crate) fn encode_id_lines(ids: impl IntoIterator<Item = ObjectId>) -> Vec<u8> {
    ids.into_iter()
        .flat_map(|id| format!("{id}\n").into_bytes())
        .collect()
}

pub(crate) fn is_valid_ref_name(name: &str) -> bool {
    gix_validate::reference::name(name.into()).is_ok()
}

/// Reads a loose ref. With `core.preferSymlinkRefs`, a symbolic one is a symlink to its target's full name.
fn read_ref_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    if let Ok(target) = fs::read_link(path)
        && target.starts_with("refs")
    {
        let name = target.as_os_str().as_encoded_bytes();
        return Ok(Some([b"ref: ", name].concat()));
    }
    match read_file(path) {
        Err(error) if [IsADirectory, InvalidFilename].contains(&error.kind()) => Ok(None),
        result => allow_absence(result),
    }
}

fn parse_symbolic_ref(content: &[u8]) -> Option<String> {
    let name = content.strip_prefix(b"ref:")?;
    Some(name.trim_ascii().to_str_lossy().into())
}

fn parse_id(line: &[u8]) -> io::Result<ObjectId> {
    ObjectId::from_hex(line.trim_ascii()).map_err(convert_error)
}

/// git ignores what follows the id and a space.
fn parse_loose_ref(content: &[u8]) -> Option<ObjectId> {
    parse_id(content.split(u8::is_ascii_whitespace).next()?).ok()
}

/// The loose refs, over one version of `packed-refs`.
pub(crate) struct Refs<'a> {
    files: &'a Files,
    packed: packed::Buffer,
}

impl<'a> Refs<'a> {
    pub(crate) fn open(files: &'a Files, packed_refs_path: &Path) -> io::Result<Self> {
        let content = allow_absence(read_file(packed_refs_path))?.unwrap_or_default();
        Ok(Self {
            files,
            packed: packed::Buffer::from_bytes(&content, HASH_KIND).map_err(convert_error)?,
        })
    }

    pub(crate) fn read_head(&self, head_path: &Path) -> io::Result<GitHead> {
        let mut head = GitHead::default();
        let Some(content) = read_ref_file(head_path)? else {
            return Ok(head);
        };
        if let Some(name) = parse_symbolic_ref(&content) {
            let name = self.resolve_name(name)?;
            if self.is_zeroed_ref(&name) {
                return Err(io::Error::other(format!(
                    "git's {name} is empty; keep a copy of your changes, and run `weir checkout main --force`"
                )));
            }
            head.commit = self.find_target(&name)?;
            head.branch = name.strip_prefix(BRANCH_PREFIX).map(str::to_owned);
        } else {
            head.commit = Some(parse_id(&content)?);
        }
        for line in self
            .files
            .read_file(MERGE_HEAD_FILE)?
            .unwrap_or_default()
            .lines()
        {
            head.merge_commits.push(parse_id(line)?);
        }
        Ok(head)
    }

    /// Follows symbolic refs from `name` to one that is not symbolic. That need not exist.
    fn resolve_name(&self, mut name: String) -> io::Result<String> {
        for _ in 0..MAX_SYMBOLIC_REF_DEPTH {
            let mut content = None;
            if is_valid_ref_name(&name) {
                content = read_ref_file(&self.files.join(&name))?;
            }
            match content.as_deref().and_then(parse_symbolic_ref) {
                Some(target) => name = target,
                None => return Ok(name),
            }
        }
        Err(io::Error::other(format!(
            "git's {name} is in a cycle or a long chain of symbolic refs; delete it with `git symbolic-ref --delete`"
        )))
    }

    /// Returns the commit of the ref with the full `name`, if that is valid and exists.
    pub(crate) fn find_target(&self, name: &str) -> io::Result<Option<ObjectId>> {
        let name = self.resolve_name(name.to_owned())?;
        if !is_valid_ref_name(&name) || self.is_zeroed_ref(&name) {
            return Ok(None);
        }
        if let Some(content) = read_ref_file(&self.files.join(&name))? {
            let id = parse_loose_ref(&content);
            return id
                .map(Some)
                .ok_or_else(|| io::Error::other(format!("git's {name} is damaged")));
        }
        let reference = self.packed.try_find(name.as_str()).map_err(convert_error)?;
        Ok(reference.map(|found| found.target()))
    }

    /// git does not sync a loose ref, so a power loss can leave one that is empty or zeros, on which it fails.
    fn is_zeroed_ref(&self, name: &str) -> bool {
        name.starts_with(BRANCH_PREFIX)
            && is_valid_ref_name(name)
            && matches!(self.files.read_file(name), Ok(Some(content)) if content.iter().all(|&byte| byte == 0))
    }

    /// Deletes the ref that `head_path` names, if it is zeroed. The files must no longer depend on its lost commit.
    pub(crate) fn delete_zeroed_head_ref(&self, head_path: &Path) -> io::Result<()> {
        let content = read_ref_file(head_path)?.unwrap_or_default();
        if let Some(name) = parse_symbolic_ref(&content)
            && let name = self.resolve_name(name)?
            && self.is_zeroed_ref(&name)
        {
            fs::remove_file(self.files.join(name))?;
        }
        Ok(())
    }

    /// Returns the `HEAD` of each tree from `git worktree add`, with its path in the git directory.
    pub(crate) fn list_linked_heads(&self) -> io::Result<Vec<(PathBuf, GitHead)>> {
        let mut heads = Vec::new();
        for entry in allow_absence(self.files.join("worktrees").read_dir())?
            .into_iter()
            .flatten()
        {
            let name = Path::new("worktrees").join(entry?.file_name()).join("HEAD");
            let head = self.read_head(&self.files.join(&name))?;
            heads.push((name, head));
        }
        Ok(heads)
    }

    /// Keeps each linked tree at its commit, since its index and files do not follow a branch. Such a branch is not
    /// deleted, and the tree is detached if `changes` need that name.
    pub(crate) fn preserve_linked_heads(
        &self,
        changes: &mut BTreeMap<String, Option<ObjectId>>,
    ) -> io::Result<()> {
        // git cannot use a damaged linked tree either, and that must not stop the update.
        for (path, head) in self.list_linked_heads().unwrap_or_default() {
            let Some((name, id)) = head.get_ref_name().zip(head.commit) else {
                continue;
            };
            let is_replaced = changes.iter().any(|(other, &target)| {
                let [name, other] = [&name, other].map(String::as_bytes);
                target.is_some_and(|new_id| new_id != id || name != other)
                    && (is_within(name, other) || is_within(other, name))
            });
            if is_replaced {
                self.files.replace_file(&path, &encode_id_lines([id]))?;
                sync_directory(&self.files.join(path.with_file_name("")))?;
            } else if changes.get(&name) == Some(&None) {
                changes.remove(&name);
            }
        }
        Ok(())
    }

    /// Returns the target of each ref that is not symbolic. Like git, it skips a broken ref.
    pub(crate) fn list_targets(&self) -> io::Result<BTreeMap<String, ObjectId>> {
        let mut targets = BTreeMap::new();
        for reference in self.packed.iter().map_err(convert_error)?.flatten() {
            targets.insert(reference.name.as_bstr().to_string(), reference.target());
        }
        for entry in WalkDir::new(self.files.join("refs")).into_iter().flatten() {
            let name = entry.path().strip_prefix(&self.files.path);
            let name = name.expect("it is below that").to_string_lossy();
            if entry.file_type().is_file()
                && is_valid_ref_name(&name)
                && let Some(content) = read_ref_file(entry.path())?
            {
                match parse_loose_ref(&content) {
                    Some(id) => targets.insert(name.into_owned(), id),
                    None => targets.remove(&*name),
                };
            }
        }
        Ok(targets)
    }

    /// Returns `packed-refs` with `changes` applied, and deletes the loose refs that would hide them. `None` deletes a ref.
    pub(crate) fn apply_changes(
        &self,
        changes: &BTreeMap<String, Option<ObjectId>>,
    ) -> io::Result<Vec<u8>> {
        let mut entries = BTreeMap::new();
        for reference in self.packed.iter().map_err(convert_error)? {
            let reference = reference.map_err(convert_error)?;
            entries.insert(
                reference.name.as_bstr().to_owned(),
                (reference.target(), reference.object()),
            );
        }
        for (name, target) in changes.iter().filter(|(name, _)| is_valid_ref_name(name)) {
            delete_file(&self.files.join(name))?;
            if let Some(id) = *target {
                entries.insert(BString::from(name.as_str()), (id, id));
            } else {
                entries.remove(name.as_bytes().as_bstr());
                delete_file(&self.files.join("logs").join(name))?;
            }
        }
        let mut content = b"# pack-refs with: peeled fully-peeled sorted \n".to_vec();
        for (name, (id, peeled_id)) in entries {
            content.extend([format!("{id} ").as_bytes(), &name, b"\n"].concat());
            if peeled_id != id {
                content.extend(format!("^{peeled_id}\n").as_bytes());
            }
        }
        Ok(content)
    }
}

/// Returns the commit in the file `name`, such as `REVERT_HEAD`.
pub(crate) fn read_pseudoref(files: &Files, name: &str) -> io::Result<Option<ObjectId>> {
    let text = files.read_file(name)?.unwrap_or_default();
    Ok(ObjectId::from_hex(text.trim_ascii()).ok())
}

/// Returns the newest commit of an uncommitted `git merge --squash`.
pub(crate) fn read_squashed_commit(files: &Files) -> io::Result<Option<ObjectId>> {
    let text = files.read_file("SQUASH_MSG")?.unwrap_or_default();
    let mut lines = text.split(|&byte| byte == b'\n');
    Ok(lines.find_map(|line| ObjectId::from_hex(line.strip_prefix(b"commit ")?).ok()))
}
