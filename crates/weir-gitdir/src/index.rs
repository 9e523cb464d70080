//! Builds git's index, in version 2, which every library reads.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use gix_index::entry::{Flags, Mode, Stat};
use gix_index::write::{Extensions, Options};
use weir_history::{HistoryError, Submodules};
use weir_os::threads::map_parallel;

use crate::conflicts::add_conflicts;
use crate::error::convert_error;
use crate::objects::{ObjectCache, choose_thread_count};
use crate::pack::append_checksum;
use crate::resets::hash_file;
use crate::tree::TreeBuilder;
use crate::{Error, HASH_KIND, IndexState, Result, Target};

/// Returns the index of the checked-out manifest, and its encoding.
///
/// A pending merge's result is staged with its submodules, as in git. Otherwise `git clean` and `git restore` would drop the other side's
/// changes, and the merge commit would revert them. The added files and flags of `kept_state` stay.
pub(crate) fn build_index(
    target: &Target<'_>,
    kept_state: &IndexState,
    mut trees: TreeBuilder<'_>,
    objects: &mut ObjectCache<'_>,
) -> Result<(gix_index::State, Vec<u8>)> {
    if let Some(&id) = target.position.parents.first() {
        trees.write_manifest_tree(id, objects)?;
    }
    let conflicted_paths = BTreeSet::from_iter(target.conflicted_paths.iter().copied());
    let mut staged_files = target.merged_files.clone();
    staged_files.retain(|(path, _)| !conflicted_paths.contains(path));
    staged_files.extend(conflicted_paths.iter().map(|&path| (path, None)));
    let merged_submodules = match &target.position.parents[..] {
        parents @ [ours, other, ..] if ours != other => {
            match target
                .history
                .load_inherited_submodules(parents, Some(*ours))
            {
                // The commit fetches that history, and then reports any difference from the index.
                Err(HistoryError::HistoryMissing { .. }) => None,
                result => Some(result?),
            }
        }
        _ => None,
    };
    if merged_submodules.is_some() {
        trees.set_submodules(Submodules::new());
    }
    trees.set_files(&staged_files, objects)?;
    if let Some(submodules) = merged_submodules {
        trees.set_submodules(submodules);
    }

    let changed_paths = foldhash::HashSet::from_iter(target.changed_paths.iter().copied());
    let mut staged_paths = foldhash::HashSet::from_iter(staged_files.iter().map(|&(path, _)| path));
    for (path, added) in &kept_state.added_files {
        if !conflicted_paths.contains(&*path.0) {
            trees.add_staged_file(&path.0, added.file);
            staged_paths.insert(&path.0);
        }
    }
    let files = trees.list_files();
    let stats = map_parallel(
        &files,
        choose_thread_count(),
        || (),
        |(), (path, file)| {
            // `git merge --abort` fails on a staged file without stat data.
            let is_verified = if staged_paths.contains(&path[..]) {
                let path = target.tree_root.join(OsStr::from_bytes(path));
                hash_file(&path).is_ok_and(|found| found == Some(*file))
            } else {
                !changed_paths.contains(&path[..])
            };
            Ok::<_, Error>(
                is_verified
                    .then(|| read_unchanged_stat(target, path))
                    .flatten(),
            )
        },
    )?;
    let mut state = gix_index::State::new(HASH_KIND);
    for ((path, file), stat) in files.iter().zip(stats) {
        // A checkout has no directory for a submodule, which git would report as a deletion.
        let flags = if file.mode == Mode::COMMIT {
            Flags::ASSUME_VALID
        } else {
            kept_state.get_flags(path)
        };
        // git compares the content of a file whose stat data is zero.
        state.dangerously_push_entry(
            stat.unwrap_or_default(),
            file.id,
            flags,
            file.mode,
            path[..].into(),
        );
    }
    if !conflicted_paths.is_empty() {
        add_conflicts(&mut state, target, objects)?;
    }
    let content = encode_index(&state, trees.build_index_extension())?;
    Ok((state, content))
}

/// gitoxide cannot attach `tree_ids` to a state. Without them `git status` reads every tree.
fn encode_index(
    state: &gix_index::State,
    tree_ids: Option<gix_index::extension::Tree>,
) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    let options = Options {
        extensions: Extensions::None,
        skip_hash: true,
    };
    state
        .write_to(&mut content, options)
        .map_err(convert_error)?;
    if let Some(tree_ids) = tree_ids {
        tree_ids.write_to(&mut content)?;
    }
    append_checksum(&mut content)?;
    Ok(content)
}

/// Returns the stat data of `path`, unless the file may have changed since the scan.
fn read_unchanged_stat(target: &Target<'_>, path: &[u8]) -> Option<Stat> {
    let path = target.tree_root.join(OsStr::from_bytes(path));
    let stat = Stat::from_fs(&gix_index::fs::Metadata::from_path_no_follow(&path).ok()?).ok()?;
    (std::time::SystemTime::from(stat.ctime) < target.scan_time).then_some(stat)
}
