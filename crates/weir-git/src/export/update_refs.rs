//! Moving the refs of a git repository, and the working trees that have them checked out.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use bstr::ByteSlice;

use crate::Result;
use crate::process::GitRepository;

/// Moves each ref of `targets` forward to its git id.
///
/// A branch that is checked out moves with its files. Otherwise the next commit there would undo the export.
pub fn update_refs<'a>(
    repository: &GitRepository<'_>,
    targets: impl Iterator<Item = (&'a str, &'a str)>,
) -> Result<()> {
    let listing = repository.run(&["for-each-ref", "--format=%(refname) %(objectname)"], b"")?;
    let current_ids: HashMap<&[u8], &[u8]> = listing
        .lines()
        .filter_map(|line| line.split_once_str(" "))
        .collect();
    let worktree_listing = repository.run(&["worktree", "list", "--porcelain"], b"")?;
    let worktrees: HashMap<&[u8], &Path> = worktree_listing
        .split_str("\n\n")
        .filter_map(parse_worktree)
        .collect();
    let mut resets = String::new();
    for (ref_name, git_id) in targets {
        if current_ids.get(ref_name.as_bytes()) == Some(&git_id.as_bytes()) {
            continue;
        }
        if let Some(directory) = worktrees
            .get(ref_name.as_bytes())
            .filter(|directory| directory.is_dir())
        {
            let arguments = [
                "merge",
                "--ff-only",
                "--quiet",
                "--no-autostash",
                "--no-overwrite-ignore",
                git_id,
            ];
            GitRepository(directory).run(&arguments, b"")?;
        }
        resets += &format!("reset {ref_name}\nfrom {git_id}\n\n");
    }
    repository
        .run(&["fast-import", "--quiet"], resets.as_bytes())
        .map(drop)
}

/// Returns the branch and the directory in one record of `git worktree list --porcelain`.
fn parse_worktree(record: &[u8]) -> Option<(&[u8], &Path)> {
    let find_value = |label: &str| {
        record
            .lines()
            .find_map(|line| line.strip_prefix(label.as_bytes()))
    };
    Some((
        find_value("branch ")?,
        Path::new(OsStr::from_bytes(find_value("worktree ")?)),
    ))
}
