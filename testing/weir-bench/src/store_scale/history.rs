//! A generated history: topics of four commits fork from `main`, on Zipf-chosen branches, and are merged back.
//!
//! `main` has the product's skip deltas. To fit a disk, the tree has 1,000 files and a blob about 12 bytes.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, mpsc};

use crate::usage::read_process_field;
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use parking_lot::Mutex;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use serde_json::{Value, json};
use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record, Reference,
};
use weir_history::{GraphNode, History, HistoryError, Repository};
use weir_store::{HeadQuery, StoreOptions};

use super::open_store;
use super::pipeline::run_pipeline;

pub(crate) const BLOBS_PER_MANIFEST: u64 = 4;
pub(crate) const PATH_COUNT: usize = 1000;
const MANIFESTS_PER_BRANCH: u64 = 100;
const COMMITS_PER_TOPIC: usize = 4;
const CONCURRENT_TOPIC_COUNT: usize = 64;
const MANIFESTS_PER_BATCH: u64 = 4;
/// The share of topics that ignore their branch's head, and so fork the branch.
const FORK_PROBABILITY: f64 = 0.01;

pub(crate) fn make_blob_content(blob_index: u64) -> String {
    format!("blob {blob_index}")
}

pub(crate) fn make_path(path_index: usize) -> String {
    format!("{}/{path_index}", path_index % 10)
}

/// The manifests of `main`, for the choice of baselines.
#[derive(Default)]
struct MainManifests(Mutex<HashMap<Id, Manifest>>);

impl Repository for MainManifests {
    fn read_artifact(&self, reference: Reference) -> weir_history::Result<Artifact> {
        self.0
            .lock()
            .get(&reference.id)
            .cloned()
            .map(Artifact::Manifest)
            .ok_or(HistoryError::Missing(reference))
    }

    fn contains_artifact(&self, reference: Reference) -> weir_history::Result<bool> {
        Ok(self.0.lock().contains_key(&reference.id))
    }

    fn get_graph_node(&self, _: Id) -> weir_history::Result<Option<GraphNode>> {
        Ok(Some(GraphNode {
            parents: Vec::new(),
            generation: 1,
            has_complete_history: true,
            time_microseconds: 0,
        }))
    }
}

#[derive(Clone, Copy)]
struct Topic {
    branch_index: usize,
    tip: Id,
    commit_count: usize,
}

struct Generator {
    random: ChaCha8Rng,
    main_manifests: Arc<MainManifests>,
    history: History,
    main_tip: Option<Id>,
    branch_heads: Vec<Option<Id>>,
    branch_distribution: Zipf<f64>,
    topics: [Option<Topic>; CONCURRENT_TOPIC_COUNT],
    topic_count: usize,
    paths: Vec<String>,
}

impl Generator {
    fn new(manifest_count: u64) -> Result<Self> {
        let branch_count = manifest_count.div_ceil(MANIFESTS_PER_BRANCH) as usize;
        let main_manifests = Arc::new(MainManifests::default());
        Ok(Self {
            random: ChaCha8Rng::seed_from_u64(manifest_count),
            history: History::new(main_manifests.clone()),
            main_manifests,
            main_tip: None,
            branch_heads: vec![None; branch_count],
            branch_distribution: Zipf::new(branch_count as f64, 1.0)?,
            topics: [None; CONCURRENT_TOPIC_COUNT],
            topic_count: 0,
            paths: (0..PATH_COUNT).map(make_path).collect(),
        })
    }

    /// Every branch gets one topic among the first half; the others go to the busy branches.
    fn choose_branch(&mut self) -> usize {
        self.topic_count += 1;
        match self.topic_count / 10 {
            index if self.topic_count.is_multiple_of(10) && index < self.branch_heads.len() => {
                index
            }
            _ => self.branch_distribution.sample(&mut self.random) as usize - 1,
        }
    }

    fn create_manifest(&mut self, manifest_index: u64, blobs: &[Record]) -> Result<Manifest> {
        let slot = self.random.random_range(0..CONCURRENT_TOPIC_COUNT);
        let mut header = ManifestHeader {
            time_microseconds: manifest_index as i64,
            ..ManifestHeader::default()
        };
        let topic = match (self.topics[slot].take(), self.main_tip) {
            (Some(topic), _) if topic.commit_count < COMMITS_PER_TOPIC => {
                header.parents = vec![topic.tip];
                Some(topic)
            }
            (None, Some(tip)) => {
                let branch_index = self.choose_branch();
                let head = self.branch_heads[branch_index]
                    .take()
                    .filter(|_| !self.random.random_bool(FORK_PROBABILITY));
                header.parents = [tip].into_iter().chain(head).collect();
                Some(Topic {
                    branch_index,
                    tip,
                    commit_count: 0,
                })
            }
            (finished, _) => {
                header.parents = self
                    .main_tip
                    .into_iter()
                    .chain(finished.map(|topic| topic.tip))
                    .collect();
                finished.inspect(|topic| self.branch_heads[topic.branch_index] = Some(topic.tip));
                None
            }
        };
        let path_indexes = sample(&mut self.random, PATH_COUNT, blobs.len());
        let entries = path_indexes.iter().zip(blobs).map(|(index, blob)| Entry {
            path: self.paths[index].as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content: blob.reference(),
            }),
        });
        if let Some(topic) = topic {
            (header.branch, header.baseline) =
                (format!("agent-{}", topic.branch_index), Some(topic.tip));
            let manifest = Manifest::build(&header, entries)?;
            self.topics[slot] = Some(Topic {
                tip: manifest.id(),
                commit_count: topic.commit_count + 1,
                ..topic
            });
            return Ok(manifest);
        }
        header.branch = "main".to_owned();
        let tree = self.history.load_tree(self.main_tip)?;
        let parent_trees = if self.main_tip.is_some() {
            std::slice::from_ref(&tree)
        } else {
            &[]
        };
        let manifest = tree
            .apply_changes(entries)?
            .build_manifest(header, parent_trees)?;
        self.main_tip = Some(manifest.id());
        let mut manifests = self.main_manifests.0.lock();
        if manifest.header().baseline.is_none() {
            manifests.clear();
        }
        manifests.insert(manifest.id(), manifest.clone());
        Ok(manifest)
    }
}

pub(crate) fn build_store(directory: &Path, manifest_count: u64) -> Result<Value> {
    let mut generator = Generator::new(manifest_count)?;
    let generate_batch = move |first_index| {
        let (mut records, mut manifests) = (Vec::new(), Vec::new());
        for index in first_index..manifest_count.min(first_index + MANIFESTS_PER_BATCH) {
            let start = records.len();
            for blob_index in index * BLOBS_PER_MANIFEST..(index + 1) * BLOBS_PER_MANIFEST {
                records.push(Record::from_content(
                    Kind::Blob,
                    make_blob_content(blob_index),
                )?);
            }
            manifests.push(generator.create_manifest(index, &records[start..])?);
        }
        Ok((records, manifests))
    };
    write_history(
        directory,
        (0..manifest_count)
            .step_by(MANIFESTS_PER_BATCH as usize)
            .map(generate_batch),
    )
}

/// Fills the empty store in `directory` with `batches`, each of new blobs and manifests.
pub(crate) fn write_history(
    directory: &Path,
    batches: impl Iterator<Item = Result<(Vec<Record>, Vec<Manifest>)>> + Send + 'static,
) -> Result<Value> {
    let (mut writer, recovery) = open_store(directory, StoreOptions::for_hub())?;
    ensure!(
        recovery.is_new,
        "{} holds a store already",
        directory.display()
    );
    let store = writer.store().clone();
    let (artifact_sender, artifact_batches) =
        mpsc::sync_channel::<(Vec<Record>, Vec<Manifest>)>(1024);
    let generator = std::thread::spawn(move || -> Result<(u64, u64)> {
        let mut manifest_count = 0;
        let mut blob_count = 0;
        for batch in batches {
            let (blobs, manifests) = batch?;
            manifest_count += manifests.len() as u64;
            blob_count += blobs.len() as u64;
            artifact_sender.send((blobs, manifests))?;
        }
        Ok((manifest_count, blob_count))
    });
    let (sender, batches) = mpsc::sync_channel(1024);
    let verifier = std::thread::spawn(move || -> Result<()> {
        for (mut records, manifests) in artifact_batches {
            records.extend(
                manifests
                    .into_iter()
                    .map(|manifest| Record::from_artifact(&Artifact::Manifest(manifest))),
            );
            sender.send(store.verify_records(&records)?)?;
        }
        Ok(())
    });
    let (_, mut report) = run_pipeline(&mut writer, batches)?;
    verifier
        .join()
        .map_err(|_| anyhow!("the verifier panicked"))??;
    let expected_counts = generator
        .join()
        .map_err(|_| anyhow!("the generator panicked"))??;
    let query = HeadQuery {
        branch: Some("main"),
        ..HeadQuery::default()
    };
    let start_time = Instant::now();
    for head in writer.store().list_heads(query, 1)? {
        writer.request_mainline_index("main", head.id);
    }
    writer.run_jobs()?;
    report["mainline_index_seconds"] = json!(start_time.elapsed().as_secs_f64());
    let status = writer.store().get_status();
    ensure!((status.visible_count, status.blob_count) == expected_counts);
    report["store"] = json!({
        "head_count": status.head_count,
        "log_bytes": status.log_bytes,
        "index_bytes": status.index_bytes,
        "run_count": status.index_run_count,
        "written_bytes": read_process_field("self", "io", "write_bytes:")?,
    });
    Ok(report)
}
