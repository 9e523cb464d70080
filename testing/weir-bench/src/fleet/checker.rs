//! Replays the landings in `main` on a model that merges by line numbers, and compares the records with it.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use weir_format::{Artifact, Id, Manifest};
use weir_history::Tree;
use weir_node::ClientConfig;

use super::git_status::GitStatus;
use super::record::{Checkout, MachineRecord};
use super::search::{SearchResult, search_file};
use super::task::Task;
use crate::connection::Connection;
use crate::workload::FileKey;
use crate::workload::tasks::{File, TaskTree, list_changes};

/// Identifies a file's path and content.
pub(super) fn hash_file(file: &File) -> u64 {
    Id(*blake3::keyed_hash(&file.id.0, file.path.as_bytes()).as_bytes()).get_prefix()
}

/// A tip of `main`, and the task that it landed.
pub(super) struct Landing {
    pub(super) id: Id,
    source: Id,
    task: Task,
    /// `None` once its tree has been checked.
    pub(super) manifest: Option<Manifest>,
}

impl Landing {
    pub(super) fn new(manifest: Manifest, source: &Manifest) -> Result<Self> {
        Ok(Self {
            id: manifest.id(),
            source: source.id(),
            task: serde_json::from_str(&source.header().message)
                .with_context(|| format!("{} is no task", source.id()))?,
            manifest: Some(manifest),
        })
    }
}

/// Returns every difference between the model and the landings, checkouts, searches and conflicts of `records`.
pub(super) fn check_records(
    config: &ClientConfig,
    tree: &TaskTree,
    records: &[MachineRecord],
) -> Result<Vec<String>> {
    let (root, landings) = tokio::runtime::Runtime::new()?.block_on(fetch_mainline(config))?;
    replay_mainline(tree, &root, landings, records)
}

/// As [`check_records`], with `landings` as the mainline after `root`.
pub(super) fn replay_mainline(
    tree: &TaskTree,
    root: &Manifest,
    landings: Vec<Landing>,
    records: &[MachineRecord],
) -> Result<Vec<String>> {
    let mut checkouts: HashMap<Id, Vec<_>> = HashMap::new();
    let mut conflicts: HashMap<Id, Vec<_>> = HashMap::new();
    let mut searches: HashMap<Id, Vec<_>> = HashMap::new();
    let mut acknowledged = HashMap::new();
    let mut violations = Vec::new();
    for record in records {
        violations.extend(record.violations.iter().cloned());
        for search @ (task, _) in &record.searches {
            searches.entry(task.base).or_default().push(search);
        }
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

    let mut model = Model::new(tree, root)?;
    let first_file = &model.files[&0];
    ensure!(
        model.tree.find_file(first_file.path.as_bytes()) == Some(first_file.get_state())
            && root.entry_count() == model.files.len(),
        "main does not start with the tree of these --files and --tree-seed"
    );
    let mut landings = landings.into_iter();
    let mut tip = root.id();
    loop {
        let tip_checkouts = checkouts.remove(&tip).unwrap_or_default().into_par_iter();
        violations.par_extend(
            tip_checkouts.flat_map_iter(|checkout| model.list_checkout_violations(checkout)),
        );
        for (task, actual) in searches.remove(&tip).unwrap_or_default() {
            let expected = model.predict_search(&task.apply(tree, &model.files));
            if *actual != expected {
                violations.push(format!(
                    "a search returned {actual:?}, expected {expected:?}, in a checkout of {task:?}"
                ));
            }
        }
        for task in conflicts.remove(&tip).unwrap_or_default() {
            if !model.has_region_conflict(task) && !model.may_have_file_conflict(task) {
                violations.push(format!("{task:?} had a false conflict"));
            }
        }
        let Some(landing) = landings.next() else {
            break;
        };
        tip = landing.id;
        if acknowledged
            .remove(&landing.source)
            .is_some_and(|id| id != tip)
        {
            violations.push(format!(
                "{} was acknowledged with another landing than {tip}",
                landing.source
            ));
        }
        violations.extend(
            model
                .land(&landing)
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
            .chain(searches.keys())
            .map(|id| format!("{id} was taken for a tip of main")),
    );
    Ok(violations)
}

/// Returns the commit of the initial tree, and each later tip, oldest first.
pub(super) async fn fetch_mainline(config: &ClientConfig) -> Result<(Manifest, Vec<Landing>)> {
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
    let tip = connection.confirm_main_tip().await?;
    let mut manifest = fetch(tip.context("main has no tip")?).await?;
    let mut landings = Vec::new();
    while let [previous, source] = manifest.header().parents[..] {
        let (previous, source) = tokio::try_join!(fetch(previous), fetch(source))?;
        landings.push(Landing::new(
            std::mem::replace(&mut manifest, previous),
            &source,
        )?);
    }
    landings.reverse();
    Ok((manifest, landings))
}

/// The files of one tip, and which landing last changed what. The root has the number 0.
pub(super) struct Model<'a> {
    task_tree: &'a TaskTree,
    pub(super) files: BTreeMap<FileKey, File>,
    pub(super) tree: Tree,
    /// The result of a search of `files`.
    search_result: SearchResult,
    tip_numbers: HashMap<Id, usize>,
    region_numbers: BTreeMap<(FileKey, usize), usize>,
    /// The last deletion or rename of each file.
    path_numbers: HashMap<FileKey, usize>,
}

impl<'a> Model<'a> {
    pub(super) fn new(task_tree: &'a TaskTree, root: &Manifest) -> Result<Self> {
        let files: BTreeMap<_, _> = task_tree
            .list_initial_keys()
            .into_par_iter()
            .map(|key| (key, task_tree.generate_file(key)))
            .collect();
        Ok(Self {
            task_tree,
            search_result: files
                .par_iter()
                .map(|(_, file)| search_file(task_tree, Some(file)))
                .reduce(SearchResult::default, |left, right| left + right),
            files,
            tree: Tree::default()
                .derive_tree(root)
                .context("main does not start with the initial tree")?,
            tip_numbers: HashMap::from([(root.id(), 0)]),
            region_numbers: BTreeMap::new(),
            path_numbers: HashMap::new(),
        })
    }

    /// Whether `id` is this tip or an earlier one.
    pub(super) fn contains_tip(&self, id: Id) -> bool {
        self.tip_numbers.contains_key(&id)
    }

    /// Advances to `landing`, and says what is wrong with it, if anything is.
    pub(super) fn land(&mut self, landing: &Landing) -> Option<&'static str> {
        let task = &landing.task;
        let results = task.apply(self.task_tree, &self.files);
        let tree = (landing.manifest.as_ref())
            .map(|manifest| self.tree.derive_tree(manifest).unwrap_or_default());
        let fault = if self.has_region_conflict(task)
            || task
                .edits
                .iter()
                .any(|edit| !self.files.contains_key(&edit.key))
        {
            Some("ignored a conflict")
        } else if let Some(tree) = &tree
            && self.tree.diff(tree) != list_changes(&self.files, &results)
        {
            Some("has a wrong tree")
        } else {
            None
        };
        let number = self.tip_numbers.len();
        self.tip_numbers.insert(landing.id, number);
        self.region_numbers.extend(
            task.edits
                .iter()
                .map(|edit| ((edit.key, edit.region_index), number)),
        );
        self.path_numbers
            .extend(task.other_changes.iter().map(|(key, _)| (*key, number)));
        self.tree = tree.unwrap_or_default();
        self.search_result = self.predict_search(&results);
        for (key, result) in results {
            match result {
                Some(file) => self.files.insert(key, file),
                None => self.files.remove(&key),
            };
        }
        fault
    }

    /// Returns the result of a search of this tip's files after `changes`.
    fn predict_search(&self, changes: &[(FileKey, Option<File>)]) -> SearchResult {
        changes.iter().fold(self.search_result, |sum, (key, file)| {
            sum - search_file(self.task_tree, self.files.get(key))
                + search_file(self.task_tree, file.as_ref())
        })
    }

    /// Compares `checkout`, whose task is based on this tip, with the model.
    fn list_checkout_violations(&self, checkout: &Checkout) -> Vec<String> {
        let task = &checkout.task;
        let changed_files = BTreeMap::from_iter(task.apply(self.task_tree, &self.files));
        let get_expected_hash = |key: &FileKey| {
            let file = changed_files.get(key);
            file.map_or(self.files.get(key), Option::as_ref)
                .map(hash_file)
        };
        let mut subjects = Vec::new();
        for (key, actual) in &checkout.files {
            if get_expected_hash(key) != *actual {
                subjects.push(format!("the file {}", self.task_tree.get_path(*key)));
            }
        }
        if let Some(git) = &checkout.git {
            let expected = GitStatus {
                branch: task.branch.clone(),
                entries: Vec::new(),
            };
            if git.status != expected {
                subjects.push(format!("git status, {:?},", git.status));
            }
            if git.head_file_hash != get_expected_hash(&task.edits[0].key) {
                subjects.push("git's HEAD".to_owned());
            }
        }
        let format_violation = |subject| format!("{subject} is wrong in a checkout of {task:?}");
        subjects.into_iter().map(format_violation).collect()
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
            || task.other_changes.iter().any(|(key, _)| {
                let mut regions = self.region_numbers.range((*key, 0)..=(*key, usize::MAX));
                has_moved(key) || regions.any(|(_, number)| Some(number) > base_number)
            })
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Entry, ManifestHeader};

    use super::*;
    use crate::fleet::task::Edit;

    fn build_manifest(baseline: Option<Id>, message: String, files: &[File]) -> Manifest {
        let header = ManifestHeader {
            baseline,
            branch: "main".to_owned(),
            message,
            ..ManifestHeader::default()
        };
        let entries = files.iter().map(|file| Entry {
            path: file.path.as_bytes(),
            file: Some(file.get_state()),
        });
        Manifest::build(&header, entries).unwrap()
    }

    #[test]
    fn each_kind_of_wrong_answer_is_a_violation() {
        let tree = TaskTree::new(1, 200).unwrap();
        let files = Vec::from_iter(tree.list_initial_keys().map(|key| tree.generate_file(key)));
        let root = build_manifest(None, String::new(), &files);
        let make_task = |seed| {
            let edit = Edit {
                key: 0,
                region_index: 1,
                seed,
            };
            let task = Task {
                base: root.id(),
                edits: vec![edit],
                branch: "task".to_owned(),
                other_changes: Vec::new(),
            };
            let source = build_manifest(None, serde_json::to_string(&task).unwrap(), &[]);
            (
                task,
                source,
                files[0].replace_region(1, &edit.generate_text()),
            )
        };
        let land = |tip: &Manifest, file: &File| {
            build_manifest(Some(tip.id()), String::new(), std::slice::from_ref(file))
        };
        let (task, source, file) = make_task(1);
        let (rival_task, rival_source, rival_file) = make_task(2);
        let landing = land(&root, &file);
        let make_record = |read_file: &File, conflict_tip: &Manifest| {
            let mut record = MachineRecord::default();
            record.landings.push((source.id(), landing.id()));
            record
                .conflicts
                .push((rival_task.clone(), conflict_tip.id()));
            record.checkouts.push(Checkout {
                task: task.clone(),
                files: vec![(0, Some(hash_file(read_file)))],
                git: None,
            });
            record
        };
        let check = |landings: &[(&Manifest, &Manifest)], record| {
            let landings = landings
                .iter()
                .map(|&(landing, source)| Landing::new(landing.clone(), source).unwrap());
            replay_mainline(&tree, &root, landings.collect(), &[record])
                .unwrap()
                .join("\n")
        };
        let mainline = [(&landing, &source)];
        assert_eq!(check(&mainline, make_record(&file, &landing)), "");
        assert!(
            check(&mainline, make_record(&files[0], &landing)).contains("is wrong in a checkout")
        );
        assert!(check(&mainline, make_record(&file, &root)).contains("had a false conflict"));
        assert!(check(&[], make_record(&file, &landing)).contains("is not in main"));
        let wrong_landing = land(&root, &rival_file);
        assert!(
            check(&[(&wrong_landing, &source)], MachineRecord::default())
                .contains("has a wrong tree")
        );
        let overwrite = land(&landing, &rival_file);
        assert!(
            check(
                &[mainline[0], (&overwrite, &rival_source)],
                MachineRecord::default()
            )
            .contains("ignored a conflict")
        );
    }
}
