//! The fleet's tasks: one region in each of a few files, most often popular ones.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand_distr::LogNormal;
use rayon::prelude::*;
use weir_format::{Artifact, Entry, Id, ManifestHeader, Record};
use weir_history::{Change, Tree};

use super::model::{File, Model, Operation, REGION_LINE_COUNT};
use crate::workload::{FileKey, SourceTree, make_random};

const MEDIAN_FILE_COUNT: f64 = 3.0;
/// With the median, this gives a mean of 5 files.
const FILE_COUNT_SIGMA: f64 = 1.01;
const MAX_FILE_COUNT: usize = 100;
/// The mean length of a generated line.
const LINE_BYTES: usize = 32;
/// A file with fewer regions could be too dissimilar after an edit for its rename to be found.
const MIN_REGION_COUNT: usize = 4;

/// A pushed task.
pub(super) struct Task {
    pub(super) source: Id,
    pub(super) operations: Vec<(FileKey, Operation)>,
}

/// The key of an initial file is its rank by popularity.
pub(super) struct TaskGenerator {
    seed: u64,
    tree: SourceTree,
    popularity: WeightedIndex<f64>,
    commit_count: usize,
}

impl TaskGenerator {
    pub(super) fn new(seed: u64, file_count: usize, commit_count: usize) -> Self {
        let weights = (0..file_count).map(|rank| (rank as f64 + 10.0).powf(-0.8));
        Self {
            seed,
            tree: SourceTree::new(seed, file_count),
            popularity: WeightedIndex::new(weights).expect("the weights are positive"),
            commit_count,
        }
    }

    /// Returns the model of the root commit, and its records.
    pub(super) fn create_initial_tree(&self) -> Result<(Model, Vec<Record>)> {
        let (files, mut records): (BTreeMap<_, _>, Vec<_>) = (0..self.tree.get_file_count()
            as FileKey)
            .into_par_iter()
            .map(|key| {
                let file = self.generate_file(key);
                let record = Record::from_artifact(&to_artifact(&file));
                ((key, file), record)
            })
            .unzip();
        let entries = files.values().map(|file| Entry {
            path: file.path.as_bytes(),
            file: Some(file.get_state()),
        });
        let tree = commit(&Tree::default(), "main", entries, &mut records)?;
        Ok((Model { files, tree }, records))
    }

    /// Forks a task from the tip of `model`, and returns it with the records of its commits.
    pub(super) fn create_task(
        &self,
        random: &mut impl Rng,
        model: &RwLock<Model>,
    ) -> Result<(Task, Vec<Record>)> {
        let name: u64 = random.random();
        let file_count = random.sample(LogNormal::new(MEDIAN_FILE_COUNT.ln(), FILE_COUNT_SIGMA)?);
        let other_key =
            random.random_range(self.count_popular_files()..self.tree.get_file_count() as FileKey);
        let mut keys = BTreeSet::new();
        while keys.len() < (file_count.round() as usize).clamp(1, MAX_FILE_COUNT) {
            keys.insert(random.sample(&self.popularity) as FileKey);
            keys.remove(&other_key);
        }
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
                let file = self.generate_file(name);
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

    fn count_popular_files(&self) -> FileKey {
        self.tree.get_file_count() as FileKey / 100
    }

    fn generate_file(&self, key: FileKey) -> File {
        let random = &mut make_random(!self.seed, key);
        let mut content = if key < self.count_popular_files() {
            let line_count = random.random_range(200..=2000);
            self.tree
                .text
                .generate_text(random, line_count * LINE_BYTES)
        } else {
            self.tree.generate_content(key)
        };
        loop {
            let file = File::new(self.tree.get_path(key), content.into());
            if file.count_regions() >= MIN_REGION_COUNT {
                return file;
            }
            content = [
                file.content.into(),
                self.tree.text.generate_text(random, 8 * LINE_BYTES),
            ]
            .concat();
        }
    }
}

/// Generates lines that occur nowhere else.
fn generate_region(random: &mut impl Rng) -> Vec<u8> {
    (0..REGION_LINE_COUNT)
        .flat_map(|_| format!("        total += {:#x};\n", random.random::<u64>()).into_bytes())
        .collect()
}

fn to_artifact(file: &File) -> Artifact {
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
fn commit<'a>(
    parent: &Tree,
    branch: &str,
    entries: impl Iterator<Item = Entry<'a>>,
    records: &mut Vec<Record>,
) -> Result<Tree> {
    let header = ManifestHeader {
        parents: Vec::from_iter(parent.id()),
        branch: branch.to_owned(),
        author: "agent".to_owned(),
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
