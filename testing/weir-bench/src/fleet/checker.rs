//! Replays the landings in `main` on a model that merges by line numbers, and compares the records with it.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use rayon::prelude::*;
use weir_format::{Artifact, Id, Manifest};
use weir_history::Tree;
use weir_node::ClientConfig;

use super::record::MachineRecord;
use super::task::{FileChange, Task};
use crate::connection::Connection;
use crate::workload::FileKey;
use crate::workload::tasks::{File, TaskTree, list_changes};

/// Identifies a file's path and content.
pub(super) fn hash_file(file: &File) -> u64 {
    Id(*blake3::keyed_hash(&file.id.0, file.path.as_bytes()).as_bytes()).get_prefix()
}

/// Returns every difference between the model and the landings, checkouts and conflicts of `records`.
pub(super) fn check_records(
    config: &ClientConfig,
    tree: &TaskTree,
    records: &[MachineRecord],
) -> Result<Vec<String>> {
    let (root, landings) = tokio::runtime::Runtime::new()?.block_on(fetch_mainline(config))?;
    let mut checkouts: HashMap<Id, Vec<_>> = HashMap::new();
    let mut conflicts: HashMap<Id, Vec<_>> = HashMap::new();
    let mut acknowledged = HashMap::new();
    for record in records {
        for checkout in &record.checkouts {
            checkouts
                .entry(checkout.task.base)
                .or_default()
                .push(checkout);
        }
        for (task, tip) in &record.conflicts {
            conflicts.entry(*tip).or_default().push(task);
        }
        acknowledged.extend(record.landings.iter().copied());
    }

    let mut violations = Vec::new();
    let mut model = Model::new(tree, &root)?;
    let mut landings = landings.into_iter();
    let mut tip = root.id();
    loop {
        for checkout in checkouts.remove(&tip).unwrap_or_default() {
            let changed_files = BTreeMap::from_iter(model.predict(&checkout.task));
            for (key, actual) in &checkout.files {
                let expected = changed_files
                    .get(key)
                    .map_or(model.files.get(key), Option::as_ref);
                if expected.map(hash_file) != *actual {
                    violations.push(format!(
                        "{} is wrong in a checkout of {:?}",
                        tree.get_path(*key),
                        checkout.task
                    ));
                }
            }
        }
        for task in conflicts.remove(&tip).unwrap_or_default() {
            if !model.has_region_conflict(task) && !model.may_have_file_conflict(task) {
                violations.push(format!("{task:?} had a false conflict"));
            }
        }
        let Some((landing, source)) = landings.next() else {
            break;
        };
        tip = landing.id();
        if acknowledged
            .remove(&source.id())
            .is_some_and(|id| id != tip)
        {
            violations.push(format!(
                "{} was acknowledged with another landing than {tip}",
                source.id()
            ));
        }
        let task = serde_json::from_str(&source.header().message)
            .with_context(|| format!("{} is no task", source.id()))?;
        violations.extend(
            model
                .land(&task, &landing)
                .map(|fault| format!("the landing {tip} {fault}")),
        );
    }
    violations.extend(
        acknowledged
            .keys()
            .map(|source| format!("the acknowledged {source} is not in main")),
    );
    violations.extend(
        checkouts
            .keys()
            .chain(conflicts.keys())
            .map(|id| format!("{id} was taken for a tip of main")),
    );
    Ok(violations)
}

/// Returns the root of `main`, and each later tip with its source, oldest first.
async fn fetch_mainline(config: &ClientConfig) -> Result<(Manifest, Vec<(Manifest, Manifest)>)> {
    let mut connection = Err(anyhow::anyhow!("the configuration has no hub"));
    for hub in &config.hubs {
        if connection.is_err() {
            connection = Connection::open(config, hub).await;
        }
    }
    let connection = connection?;
    let fetch = async |id: Id| match connection
        .fetch_manifests(&[id])
        .await?
        .first()
        .map(|record| record.decode(&[]))
    {
        Some(Ok(Artifact::Manifest(manifest))) => Ok(manifest),
        result => Err(anyhow::anyhow!("the fetch of {id} returned {result:?}")),
    };
    let records = connection.confirm_tips().await?;
    let tip = records
        .iter()
        .find(|record| record.branch == "main")
        .and_then(|record| record.get_tip());
    let mut manifest = fetch(tip.context("main has no tip")?).await?;
    let mut landings = Vec::new();
    while let [previous, source] = manifest.header().parents[..] {
        let (previous, source) = tokio::try_join!(fetch(previous), fetch(source))?;
        landings.push((std::mem::replace(&mut manifest, previous), source));
    }
    landings.reverse();
    Ok((manifest, landings))
}

/// The files of one tip, and which landing last changed what. The root has the number 0.
struct Model<'a> {
    task_tree: &'a TaskTree,
    files: BTreeMap<FileKey, File>,
    tree: Tree,
    tip_numbers: HashMap<Id, usize>,
    region_numbers: BTreeMap<(FileKey, usize), usize>,
    /// The last deletion or rename of each file.
    path_numbers: HashMap<FileKey, usize>,
}

impl<'a> Model<'a> {
    fn new(task_tree: &'a TaskTree, root: &Manifest) -> Result<Self> {
        Ok(Self {
            task_tree,
            files: task_tree
                .list_initial_keys()
                .into_par_iter()
                .map(|key| (key, task_tree.generate_file(key)))
                .collect(),
            tree: Tree::default()
                .derive_tree(root)
                .context("main does not start with the initial tree")?,
            tip_numbers: HashMap::from([(root.id(), 0)]),
            region_numbers: BTreeMap::new(),
            path_numbers: HashMap::new(),
        })
    }

    /// Returns the version of each file that `task` changes, with the task applied to this tip.
    fn predict(&self, task: &Task) -> Vec<(FileKey, Option<File>)> {
        let mut results = Vec::new();
        for edit in &task.edits {
            let file = self.files.get(&edit.key);
            results.push((
                edit.key,
                file.map(|file| file.replace_region(edit.region_index, &edit.generate_text())),
            ));
        }
        if let Some((key, change)) = &task.other_change {
            let file = match change {
                FileChange::Add => Some(self.task_tree.generate_file(*key)),
                FileChange::Delete => None,
                FileChange::Rename(path) => self.files.get(key).map(|file| File {
                    path: path.clone(),
                    ..file.clone()
                }),
            };
            results.push((*key, file));
        }
        results
    }

    /// Advances to `landing`, and says what is wrong with it, if anything is.
    fn land(&mut self, task: &Task, landing: &Manifest) -> Option<&'static str> {
        let results = self.predict(task);
        let tree = self.tree.derive_tree(landing).unwrap_or_default();
        let fault = if self.has_region_conflict(task)
            || task
                .edits
                .iter()
                .any(|edit| !self.files.contains_key(&edit.key))
        {
            Some("ignored a conflict")
        } else if self.tree.diff(&tree) != list_changes(&self.files, &results) {
            Some("has a wrong tree")
        } else {
            None
        };
        let number = self.tip_numbers.len();
        self.tip_numbers.insert(landing.id(), number);
        self.region_numbers.extend(
            task.edits
                .iter()
                .map(|edit| ((edit.key, edit.region_index), number)),
        );
        self.path_numbers
            .extend(task.other_change.iter().map(|(key, _)| (*key, number)));
        self.tree = tree;
        for (key, result) in results {
            match result {
                Some(file) => self.files.insert(key, file),
                None => self.files.remove(&key),
            };
        }
        fault
    }

    fn has_region_conflict(&self, task: &Task) -> bool {
        let base_number = self.tip_numbers.get(&task.base);
        task.edits
            .iter()
            .any(|edit| self.region_numbers.get(&(edit.key, edit.region_index)) > base_number)
    }

    /// Whether one side has deleted or renamed a file that the other has changed.
    fn may_have_file_conflict(&self, task: &Task) -> bool {
        let base_number = self.tip_numbers.get(&task.base);
        let has_moved = |key| self.path_numbers.get(key) > base_number;
        task.edits.iter().any(|edit| has_moved(&edit.key))
            || task.other_change.iter().any(|(key, _)| {
                let mut regions = self.region_numbers.range((*key, 0)..=(*key, usize::MAX));
                has_moved(key) || regions.any(|(_, number)| Some(number) > base_number)
            })
    }
}
