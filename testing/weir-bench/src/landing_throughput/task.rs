//! The fleet's tasks: one region in each of a few files, most often popular ones.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::Rng;
use rayon::prelude::*;
use weir_format::{Artifact, Entry, Id, Manifest, ManifestHeader, Record};
use weir_history::{Change, Tree};

use super::model::{Model, Operation};
use crate::workload::FileKey;
use crate::workload::tasks::{File, TaskTree, generate_region};

/// A pushed task.
pub(crate) struct Task {
    pub(crate) source: Id,
    pub(crate) operations: Vec<(FileKey, Operation)>,
}

pub(crate) struct TaskGenerator {
    pub(crate) tree: TaskTree,
    pub(crate) commit_count: usize,
}

impl TaskGenerator {
    /// Returns the model of the commit that replaces the files of `parent` with the initial ones, and its records.
    pub(crate) fn create_initial_tree(&self, parent: Option<Id>) -> Result<(Model, Vec<Record>)> {
        let (files, mut records): (BTreeMap<_, _>, Vec<_>) = self
            .tree
            .list_initial_keys()
            .into_par_iter()
            .map(|key| {
                let file = self.tree.generate_file(key);
                let record = Record::from_artifact(&to_artifact(&file));
                ((key, file), record)
            })
            .unzip();
        let entries = files.values().map(|file| Entry {
            path: file.path.as_bytes(),
            file: Some(file.get_state()),
        });
        let header = ManifestHeader {
            parents: Vec::from_iter(parent),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        let manifest = Manifest::build(&header, entries)?;
        let tree = Tree::default()
            .derive_tree(&manifest)
            .expect("it has no baseline");
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
        Ok((Model { files, tree }, records))
    }

    /// Forks a task from the tip of `model`, and returns it with the records of its commits.
    pub(crate) fn create_task(
        &self,
        random: &mut impl Rng,
        model: &RwLock<Model>,
    ) -> Result<(Task, Vec<Record>)> {
        let name: u64 = random.random();
        let (keys, other_key) = self.tree.choose_task_keys(random);
        let (mut tree, old_files, other_file) = {
            let model = model.read();
            let files = keys
                .iter()
                .filter_map(|key| Some((*key, model.files.get(key)?.clone())));
            (
                model.tree.clone(),
                Vec::from_iter(files),
                model.files.get(&other_key).cloned(),
            )
        };

        let mut records = Vec::new();
        let mut changes = Vec::new();
        let mut operations = Vec::new();
        match (random.random_range(0..30), other_file) {
            (0, _) => {
                let file = self.tree.generate_file(name);
                records.push(Record::from_artifact(&to_artifact(&file)));
                changes.push(make_change(&file.path, Some(&file)));
                operations.push((name, Operation::Add(file)));
            }
            (1, Some(file)) => {
                changes.push(make_change(&file.path, None));
                operations.push((other_key, Operation::Delete(file)));
            }
            (2, Some(file)) => {
                let new_path = format!("{}.{name:x}", self.tree.get_path(other_key));
                changes.extend([
                    make_change(&file.path, None),
                    make_change(&new_path, Some(&file)),
                ]);
                operations.push((
                    other_key,
                    Operation::Rename {
                        old_path: file.path,
                        new_path,
                    },
                ));
            }
            _ => {}
        }

        let mut edits: Vec<(File, usize)> = old_files
            .iter()
            .map(|(_, file)| (file.clone(), random.random_range(0..file.count_regions())))
            .collect();
        for commit_index in 0..self.commit_count {
            for (file, region_index) in &mut edits {
                if commit_index == 0 || random.random_bool(0.5) {
                    let edited = file.replace_region(*region_index, &generate_region(random));
                    records.push(Record::from_artifact_with_base(
                        &to_artifact(&edited),
                        file.id,
                        &file.content,
                    ));
                    changes.push(make_change(&edited.path, Some(&edited)));
                    *file = edited;
                }
            }
            tree = commit(
                &tree,
                &format!("task-{name:x}"),
                String::new(),
                changes.iter().map(Change::to_entry),
                &mut records,
            )?;
            changes.clear();
        }
        for ((key, old_file), (new_file, region_index)) in old_files.iter().zip(edits) {
            let [old_text, new_text] =
                [old_file, &new_file].map(|file| file.get_region(region_index).to_vec());
            operations.push((
                *key,
                Operation::Edit {
                    region_index,
                    old_text,
                    new_text,
                },
            ));
        }
        let source = tree.id().context("the task has no commit")?;
        Ok((Task { source, operations }, records))
    }
}

pub(crate) fn to_artifact(file: &File) -> Artifact {
    Artifact::Blob {
        id: file.id,
        content: file.content.clone(),
    }
}

fn make_change(path: &str, file: Option<&File>) -> Change {
    Change {
        path: path.into(),
        old: None,
        new: file.map(File::get_state),
    }
}

/// Commits `entries` on `parent` as a leaf does, adds the manifest to `records`, and returns its tree.
pub(crate) fn commit<'a>(
    parent: &Tree,
    branch: &str,
    message: String,
    entries: impl Iterator<Item = Entry<'a>>,
    records: &mut Vec<Record>,
) -> Result<Tree> {
    let header = ManifestHeader {
        parents: Vec::from_iter(parent.id()),
        branch: branch.to_owned(),
        author: "agent".to_owned(),
        time_microseconds: std::time::UNIX_EPOCH.elapsed()?.as_micros().try_into()?,
        message,
        ..ManifestHeader::default()
    };
    let manifest = parent
        .apply_changes(entries)?
        .build_manifest(header, std::slice::from_ref(parent))?;
    let tree = parent
        .derive_tree(&manifest)
        .context("the baseline is not a link of the parent")?;
    records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
    Ok(tree)
}
