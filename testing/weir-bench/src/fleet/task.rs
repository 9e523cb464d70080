//! A task: what its commits change in `main`. It is the message of each, so a landing describes itself.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use serde::{Deserialize, Serialize};
use weir_format::Id;

use crate::workload::tasks::{File, TaskTree, generate_region};
use crate::workload::{FileKey, make_random};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Task {
    /// The newest tip of `main` that the task contains.
    pub(super) base: Id,
    pub(super) edits: Vec<Edit>,
    pub(super) other_change: Option<(FileKey, FileChange)>,
}

impl Task {
    /// Returns the version of each file that the task changes, if it is applied to `files`.
    pub(super) fn apply(
        &self,
        tree: &TaskTree,
        files: &BTreeMap<FileKey, File>,
    ) -> Vec<(FileKey, Option<File>)> {
        let mut results = Vec::new();
        for edit in &self.edits {
            let file = files.get(&edit.key);
            results.push((
                edit.key,
                file.map(|file| file.replace_region(edit.region_index, &edit.generate_text())),
            ));
        }
        if let Some((key, change)) = &self.other_change {
            let file = match change {
                FileChange::Add => Some(tree.generate_file(*key)),
                FileChange::Delete => None,
                FileChange::Rename(path) => files.get(key).map(|file| File {
                    path: path.clone(),
                    ..file.clone()
                }),
            };
            results.push((*key, file));
        }
        results
    }
}

/// The task's region of one file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Edit {
    pub(super) key: FileKey,
    pub(super) region_index: usize,
    /// The seed of the region's text.
    pub(super) seed: u64,
}

impl Edit {
    pub(super) fn generate_text(self) -> Vec<u8> {
        generate_region(&mut make_random(self.seed, 0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum FileChange {
    Add,
    Delete,
    /// To this path.
    Rename(String),
}

/// An agent's files.
pub(super) struct WorkingTree<'a> {
    pub(super) root: &'a Path,
    pub(super) tree: &'a TaskTree,
}

impl WorkingTree<'_> {
    /// Reads the file `key` wherever renames have taken it, unless it is deleted.
    pub(super) fn read_file(&self, key: FileKey) -> Result<Option<File>> {
        let mut path = self.root.join(self.tree.get_path(key));
        if !path.exists() {
            let Some(renamed_path) = find_renamed_file(&path)? else {
                return Ok(None);
            };
            path = renamed_path;
        }
        let relative_path = path.strip_prefix(self.root)?.to_string_lossy().into_owned();
        Ok(Some(File::new(relative_path, fs::read(path)?.into())))
    }

    /// Draws a task on the checked-out `base`, and makes its first changes.
    pub(super) fn begin_task(&self, base: Id, random: &mut impl Rng) -> Result<Task> {
        let (keys, other_key) = self.tree.choose_task_keys(random);
        let mut edits = Vec::new();
        // The most popular file is never deleted, so no task is empty.
        for key in keys.iter().copied().chain([0]) {
            if (keys.contains(&key) || edits.is_empty())
                && edits.iter().all(|edit: &Edit| edit.key != key)
                && let Some(file) = self.read_file(key)?
            {
                let edit = Edit {
                    key,
                    region_index: random.random_range(0..file.count_regions()),
                    seed: random.random(),
                };
                self.write_region(&file, edit)?;
                edits.push(edit);
            }
        }
        let other_change = match (random.random_range(0..30), self.read_file(other_key)?) {
            (0, _) => {
                let key = random.random();
                let file = self.tree.generate_file(key);
                fs::write(self.root.join(file.path), file.content)?;
                Some((key, FileChange::Add))
            }
            (1, Some(file)) => {
                fs::remove_file(self.root.join(file.path))?;
                Some((other_key, FileChange::Delete))
            }
            (2, Some(file)) => {
                let path = format!(
                    "{}.{:x}",
                    self.tree.get_path(other_key),
                    random.random::<u32>()
                );
                fs::rename(self.root.join(file.path), self.root.join(&path))?;
                Some((other_key, FileChange::Rename(path)))
            }
            _ => None,
        };
        Ok(Task {
            base,
            edits,
            other_change,
        })
    }

    /// Rewrites one of the task's regions, and half of the others.
    pub(super) fn continue_task(&self, task: &mut Task, random: &mut impl Rng) -> Result<()> {
        let chosen_index = random.random_range(0..task.edits.len());
        for (index, edit) in task.edits.iter_mut().enumerate() {
            if index == chosen_index || random.random_bool(0.5) {
                edit.seed = random.random();
                let file = self
                    .read_file(edit.key)?
                    .context("a file of the task is missing")?;
                self.write_region(&file, *edit)?;
            }
        }
        Ok(())
    }

    /// Replaces the conflict in each of the task's regions that has one with a text of this agent's own.
    pub(super) fn resolve_conflicts(&self, task: &mut Task, random: &mut impl Rng) -> Result<()> {
        for edit in &mut task.edits {
            let file = self
                .read_file(edit.key)?
                .context("a file of the task is missing")?;
            let mut own_side = Vec::new();
            let mut is_kept = true;
            for line in file.content.split_inclusive(|&byte| byte == b'\n') {
                match line[0] {
                    b'<' | b'>' => is_kept = true,
                    b'|' | b'=' => is_kept = false,
                    _ if is_kept => own_side.extend_from_slice(line),
                    _ => {}
                }
            }
            if own_side.len() < file.content.len() {
                edit.seed = random.random();
                self.write_region(&File::new(file.path, own_side.into()), *edit)?;
            }
        }
        Ok(())
    }

    fn write_region(&self, file: &File, edit: Edit) -> Result<()> {
        let edited = file.replace_region(edit.region_index, &edit.generate_text());
        Ok(fs::write(self.root.join(edited.path), edited.content)?)
    }
}

/// A rename appends an extension to a file's first path.
fn find_renamed_file(first_path: &Path) -> Result<Option<PathBuf>> {
    let Some(directory) = first_path.parent().filter(|directory| directory.exists()) else {
        return Ok(None);
    };
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.file_stem() == first_path.file_name() {
            return Ok(Some(path));
        }
    }
    Ok(None)
}
