//! The three-way merge of trees. It visits the paths that their side changed, and no others unless one was renamed.

use std::collections::BTreeMap;

use weir_format::Mode;

use super::attributes::{MergeAttributes, MergeDriver};
use super::content::{ContentInputs, ContentMerger};
use super::file::{FileMerge, MergePurpose, MergedEntry, merge_entries};
use super::rename::{SideRenames, list_our_stranded_files, list_their_stranded_files};
use super::tree::{MergedTree, Path, TreeDiff};
use super::{ConflictKind, Rename};
use crate::Result;
use crate::text::OverlapStyle;

/// The entries from which one path is merged.
#[derive(Clone, Copy, Default)]
pub(super) struct FileInputs {
    pub base: MergedEntry,
    /// Ours and theirs.
    pub sides: [MergedEntry; 2],
}

impl FileInputs {
    /// Whether both sides gave the file the same new mode or content, or both deleted it.
    fn has_shared_change(&self) -> bool {
        let files = [self.base.file, self.sides[0].file, self.sides[1].file];
        is_shared_change(files.map(|file| file.map(|file| file.mode)))
            || is_shared_change(files.map(|file| file.map(|file| file.content)))
    }
}

fn is_shared_change<T: PartialEq>([base, left, right]: [T; 3]) -> bool {
    left == right && left != base
}

pub(super) struct ThreeWayMerger<'a> {
    pub contents: ContentMerger<'a>,
    pub attributes: MergeAttributes,
    /// Grows with each merge of a file to which both sides made the same change, among any others.
    pub shared_change_count: usize,
}

impl ThreeWayMerger<'_> {
    pub(super) fn merge_trees(
        &mut self,
        base: &MergedTree,
        left: MergedTree,
        right: &MergedTree,
        purpose: MergePurpose,
    ) -> Result<MergedTree> {
        self.apply_diff(base, left, right, &base.diff(right), purpose)
    }

    /// Applies `their_diff`, which is from `base` to `theirs`, to `ours`.
    pub(super) fn apply_diff(
        &mut self,
        base: &MergedTree,
        mut ours: MergedTree,
        theirs: &MergedTree,
        their_diff: &TreeDiff,
        purpose: MergePurpose,
    ) -> Result<MergedTree> {
        let mut inputs: BTreeMap<&[u8], FileInputs> = their_diff
            .iter()
            .map(|(path, &[base, their_entry])| {
                (
                    path.as_slice(),
                    FileInputs {
                        base,
                        sides: [ours.get_entry(path), their_entry],
                    },
                )
            })
            .collect();

        let stranded_files = match purpose {
            MergePurpose::Output | MergePurpose::Landing => [
                list_their_stranded_files(base, &ours, their_diff),
                list_our_stranded_files(base, &ours, theirs, their_diff),
            ],
            MergePurpose::VirtualBase => Default::default(),
        };
        let mut renames: [SideRenames; 2] = Default::default();
        for (side, stranded_files) in stranded_files.into_iter().enumerate() {
            // A rename matters only if the other side changed its source, or added a file beside it.
            let is_contested = |FileInputs { base, sides }: &FileInputs| {
                base.file.is_some() && sides[side].file.is_none() && sides[1 - side] != *base
            };
            if stranded_files.is_empty() && !inputs.values().any(is_contested) {
                continue;
            }
            let diff = if side == 0 {
                let changes = self
                    .contents
                    .history
                    .list_structural_changes(&base.tree, &ours.tree);
                &base.complete_diff(&ours, changes)
            } else {
                their_diff
            };
            let is_contested = |path: &[u8]| inputs.get(path).is_some_and(is_contested);
            renames[side] =
                SideRenames::detect(diff, is_contested, stranded_files, &mut self.contents)?;
        }

        let mut rename_conflicts = Vec::new();
        let mut twice_renamed_files = Vec::new();
        let mut followed_renames = theirs.renames.clone();
        let trees = [&ours, theirs];
        for side in 0..2 {
            for (source, target) in &renames[side].files {
                let other = trees[1 - side];
                let base_entry = base.get_entry(source);
                let mut sides = trees.map(|tree| tree.get_entry(target));
                let other_entry = other.get_entry(source);
                match renames[1 - side].files.get(source) {
                    Some(other_target) if other_target == target => {
                        inputs.insert(
                            target,
                            FileInputs {
                                base: base_entry,
                                sides,
                            },
                        );
                    }
                    Some(other_target) => {
                        rename_conflicts.push((target, ConflictKind::RenameRename));
                        // Either name may be kept, so each gets both sides' edits, unless a name has a second file.
                        if purpose != MergePurpose::VirtualBase
                            && sides[1 - side].file.is_none()
                            && trees[side].get_entry(other_target).file.is_none()
                        {
                            sides[1 - side] = other.get_entry(other_target);
                            let inputs = FileInputs {
                                base: base_entry,
                                sides,
                            };
                            twice_renamed_files.push((target.as_slice(), inputs));
                        }
                    }
                    // The other side has its own file at the target. Both paths then merge without the rename.
                    None if sides[1 - side].file.is_some() => continue,
                    None if other_entry.file.is_none() => {
                        rename_conflicts.push((target, ConflictKind::RenameDelete))
                    }
                    // A file of another type is a replacement, not an edit that could follow the rename.
                    None if is_symlink(other_entry) != is_symlink(base_entry) => continue,
                    None => {
                        sides[1 - side] = other_entry;
                        inputs.insert(source, FileInputs::default());
                        inputs.insert(
                            target,
                            FileInputs {
                                base: base_entry,
                                sides,
                            },
                        );
                    }
                }
                followed_renames.insert(Rename {
                    source: source.clone(),
                    target: target.clone(),
                });
            }
        }

        let entries = self.merge_files(
            inputs.iter().map(|(&path, &inputs)| (path, inputs)),
            purpose,
        )?;
        ours.overrides
            .extend(inputs.keys().map(|path| path.to_vec()).zip(entries));
        let entries = self.merge_files(twice_renamed_files.iter().copied(), purpose)?;
        for ((path, _), entry) in twice_renamed_files.into_iter().zip(entries) {
            // Any other conflict would keep only our version.
            if entry.conflict.is_none_or(ConflictKind::has_markers) {
                ours.overrides.insert(path.to_vec(), entry);
            }
        }
        ours.renames.append(&mut followed_renames);
        for (path, kind) in rename_conflicts {
            ours.overrides
                .insert(path.clone(), ours.get_entry(path).or_conflict(kind));
        }
        for (path, new_path) in renames
            .into_iter()
            .flat_map(|renames| renames.stranded_files)
        {
            move_stranded_file(&mut ours, path, new_path);
        }
        Ok(ours)
    }

    /// Returns the merged entry of each of `files`.
    pub(super) fn merge_files<'p>(
        &mut self,
        files: impl IntoIterator<Item = (&'p [u8], FileInputs)>,
        purpose: MergePurpose,
    ) -> Result<Vec<MergedEntry>> {
        let mut entries = Vec::new();
        let mut pending_files = Vec::new();
        let mut content_inputs = Vec::new();
        for (path, inputs) in files {
            self.shared_change_count += usize::from(inputs.has_shared_change());
            let file = match merge_entries(inputs.base, inputs.sides, purpose) {
                FileMerge::Finished(entry) => {
                    entries.push(entry);
                    continue;
                }
                FileMerge::NeedsLineMerge(file) => file,
            };
            entries.push(file.finish(None));
            let style = match (
                self.attributes.find_driver(path, &mut self.contents)?,
                purpose,
            ) {
                (MergeDriver::Binary, _) => continue,
                (MergeDriver::Union, MergePurpose::Landing) => OverlapStyle::OrderedUnion,
                (MergeDriver::Union, _) => OverlapStyle::SortedUnion,
                (MergeDriver::Text, MergePurpose::Output | MergePurpose::Landing) => {
                    OverlapStyle::Markers
                }
                (MergeDriver::Text, MergePurpose::VirtualBase) => OverlapStyle::Placeholder,
            };
            content_inputs.push(ContentInputs {
                base: file.base,
                sides: file.sides,
                style,
            });
            pending_files.push((entries.len() - 1, file));
        }
        let outputs = self.contents.merge_contents(&content_inputs)?;
        for ((index, file), output) in pending_files.into_iter().zip(outputs) {
            self.shared_change_count +=
                usize::from(output.is_some_and(|output| output.has_shared_change));
            entries[index] = file.finish(output);
        }
        Ok(entries)
    }
}

/// Moves a file after its renamed directory, if `new_path` is known and free. That is a guess, and so a conflict.
fn move_stranded_file(tree: &mut MergedTree, path: Path, new_path: Option<Path>) {
    let entry = tree
        .get_entry(&path)
        .or_conflict(ConflictKind::DirectoryRename);
    match new_path {
        Some(new_path) if tree.get_entry(&new_path).file.is_none() => {
            tree.overrides.insert(path.clone(), MergedEntry::default());
            tree.overrides.insert(new_path.clone(), entry);
            tree.renames.insert(Rename {
                source: path,
                target: new_path,
            });
        }
        _ => {
            tree.overrides.insert(path, entry);
        }
    }
}

fn is_symlink(entry: MergedEntry) -> bool {
    entry.file.is_some_and(|file| file.mode == Mode::Symlink)
}
