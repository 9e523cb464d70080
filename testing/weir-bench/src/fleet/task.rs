//! A task: what its commits change in `main`. It is the message of each, so a landing describes itself.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use weir_format::Id;

use crate::workload::tasks::{File, TaskTree, generate_region};
use crate::workload::{FileKey, make_random};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Task {
    /// The newest tip of `main` that the task contains.
    pub(super) base: Id,
    pub(super) branch: String,
    pub(super) edits: Vec<Edit>,
    pub(super) other_changes: Vec<(FileKey, FileChange)>,
}

/// The files that a task may change, before it has read them.
pub(super) struct TaskPlan {
    edited_keys: Vec<FileKey>,
    other_changes: Vec<(FileKey, FileChange)>,
}

impl TaskPlan {
    /// Edits at most `max_file_count` files. One plan in ten also adds, deletes or renames another.
    pub(super) fn generate(tree: &TaskTree, max_file_count: usize, random: &mut impl Rng) -> Self {
        let (keys, other_key) = tree.choose_task_keys(random);
        let other_changes = match random.random_range(0..30) {
            0 => vec![(random.random(), FileChange::Add)],
            1 => vec![(other_key, FileChange::Delete)],
            2 => {
                let path = format!("{}.{:x}", tree.get_path(other_key), random.random::<u32>());
                vec![(other_key, FileChange::Rename(path))]
            }
            _ => Vec::new(),
        };
        let file_count = max_file_count.min(keys.len());
        Self {
            edited_keys: keys.into_iter().choose_multiple(random, file_count),
            other_changes,
        }
    }

    /// Of the files of a large landing, a sixth are added, a sixth are deleted, and the rest are edited.
    pub(super) fn generate_large(tree: &TaskTree, random: &mut impl Rng) -> Self {
        let mut edited_keys = tree.choose_large_task_keys(random);
        let other_keys = edited_keys.split_off(edited_keys.len() * 2 / 3);
        let choose_change = |(index, key)| match index % 2 {
            0 => (random.random(), FileChange::Add),
            _ => (key, FileChange::Delete),
        };
        Self {
            edited_keys,
            other_changes: Vec::from_iter(other_keys.into_iter().enumerate().map(choose_change)),
        }
    }

    /// Returns the task on `base`, without the files that are deleted there, and the versions that it starts from.
    pub(super) fn build_task(
        mut self,
        base: Id,
        branch: String,
        mut read_file: impl FnMut(FileKey) -> Result<Option<File>>,
        random: &mut impl Rng,
    ) -> Result<(Task, BTreeMap<FileKey, File>)> {
        let mut files = BTreeMap::new();
        let mut edits = Vec::new();
        // The most popular file is never deleted, so no task is empty.
        for (index, &key) in self.edited_keys.iter().chain(&[0]).enumerate() {
            if (index < self.edited_keys.len() || edits.is_empty())
                && let Some(file) = read_file(key)?
            {
                edits.push(Edit {
                    key,
                    region_index: random.random_range(0..file.count_regions()),
                    seed: random.random(),
                });
                files.insert(key, file);
            }
        }
        for (key, _) in &self.other_changes {
            files.extend(read_file(*key)?.map(|file| (*key, file)));
        }
        self.other_changes
            .retain(|(key, change)| matches!(change, FileChange::Add) || files.contains_key(key));
        let task = Task {
            base,
            branch,
            edits,
            other_changes: self.other_changes,
        };
        Ok((task, files))
    }
}

pub(super) fn generate_branch_name(random: &mut impl Rng) -> String {
    format!("task-{:016x}", random.random::<u64>())
}

impl Task {
    pub(super) fn list_keys(&self) -> Vec<FileKey> {
        let other_keys = self.other_changes.iter().map(|(key, _)| *key);
        Vec::from_iter(self.edits.iter().map(|edit| edit.key).chain(other_keys))
    }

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
        for (key, change) in &self.other_changes {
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

    /// Makes the first changes of a task on the checked-out `base`. Adds each new file to `created_paths` before it writes it.
    pub(super) fn begin_task(
        &self,
        plan: TaskPlan,
        base: Id,
        branch: String,
        created_paths: &mut Vec<PathBuf>,
        random: &mut impl Rng,
    ) -> Result<Task> {
        let (task, old_files) = plan.build_task(base, branch, |key| self.read_file(key), random)?;
        for (key, new_file) in task.apply(self.tree, &old_files) {
            if let Some(old_file) = old_files.get(&key)
                && new_file
                    .as_ref()
                    .is_none_or(|file| file.path != old_file.path)
            {
                fs::remove_file(self.root.join(&old_file.path))?;
            }
            if let Some(file) = new_file {
                let path = self.root.join(&file.path);
                if old_files.get(&key).is_none_or(|old| old.path != file.path) {
                    created_paths.push(path.clone());
                }
                if !old_files.contains_key(&key) {
                    fs::create_dir_all(path.parent().expect("the path is below root"))?;
                }
                fs::write(path, file.content)?;
            }
        }
        Ok(task)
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
