//! The history of an aged repository, written straight into a hub's store.
//!
//! It has the counts of a real one. To fit a disk, its tree has 1,000 files and a blob about 12 bytes; the workload's
//! tree replaces that one in a later commit.

use std::collections::VecDeque;
use std::path::Path;

use anyhow::{Context, Result};
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use weir_format::{FileState, Kind, LandingTerm, Manifest, ManifestHeader, Mode, Record};
use weir_history::{Change, Tree};
use weir_landing::build_closing_manifest;
use weir_store::ManifestInfo;

use crate::store_scale::history::{PATH_COUNT, make_blob_content, make_path, write_history};
use crate::workload::make_random;

/// One round is a task of four commits, its landing and its closing manifest, and abandoned tasks of one commit.
const LANDED_MANIFESTS_PER_ROUND: u64 = 6;
const LANDED_COMMIT_COUNT: usize = 4;
const BLOBS_PER_COMMIT: usize = 5;
/// The landings between a task's fork and its own.
const LAG: usize = 500;

/// Fills the empty store in `directory` with about `manifest_count` manifests. Equal counts give equal batches, so each
/// hub may build its own copy.
pub(super) fn build_history(
    directory: &Path,
    manifest_count: u64,
    abandoned_task_count: u64,
) -> Result<Value> {
    let mut generator = Generator {
        random: make_random(0, 0),
        tips: VecDeque::new(),
        blobs: Vec::new(),
        manifests: Vec::new(),
        blob_count: 0,
        manifest_count: 0,
    };
    let round_count = manifest_count.div_ceil(LANDED_MANIFESTS_PER_ROUND + abandoned_task_count);
    write_history(
        directory,
        (0..round_count).map(move |_| generator.generate_round(abandoned_task_count)),
    )
}

struct Generator {
    random: ChaCha8Rng,
    /// The latest tips of `main`, oldest first.
    tips: VecDeque<Tree>,
    /// The artifacts of the current round.
    blobs: Vec<Record>,
    manifests: Vec<Manifest>,
    blob_count: u64,
    manifest_count: i64,
}

impl Generator {
    fn generate_round(
        &mut self,
        abandoned_task_count: u64,
    ) -> Result<(Vec<Record>, Vec<Manifest>)> {
        if self.tips.is_empty() {
            let header = self.make_header("main", &[]);
            let root = self.add_manifest(&Tree::default(), Manifest::build(&header, [])?)?;
            self.tips.push_back(root);
        }
        for _ in 0..abandoned_task_count {
            self.commit_task(1)?;
        }
        let (source, changes) = self.commit_task(LANDED_COMMIT_COUNT)?;
        let tip = self.tips[self.tips.len() - 1].clone();
        let mut header = self.make_header("main", &[&tip, &source]);
        header.mark_landing(LandingTerm { epoch: 0, term: 0 });
        let landing = self.add_manifest(&tip, tip.build_child_manifest(header, &changes)?)?;
        self.tips.push_back(landing);
        if self.tips.len() > LAG {
            self.tips.pop_front();
        }

        // A new leader closes each source again that lacks exactly this manifest.
        let head = &source.layers()[0];
        let head_info = ManifestInfo {
            id: head.id(),
            branch: head.header().branch.clone(),
            time_microseconds: head.header().time_microseconds,
            parents: Vec::new(),
            closed: false,
            ordinal: 0,
            timeline_checksum: 0,
            timeline_hash: None,
            generation: 0,
            has_complete_history: true,
        };
        self.manifests
            .push(build_closing_manifest(&head_info, true)?);
        Ok((
            std::mem::take(&mut self.blobs),
            std::mem::take(&mut self.manifests),
        ))
    }

    /// Commits on a new branch. Returns its head, and all that it changes.
    fn commit_task(&mut self, commit_count: usize) -> Result<(Tree, Vec<Change>)> {
        let branch = format!("old-{:016x}", rand::Rng::random::<u64>(&mut self.random));
        let path_indexes = sample(&mut self.random, PATH_COUNT, BLOBS_PER_COMMIT);
        let mut tree = self.tips[0].clone();
        let mut changes = Vec::new();
        for _ in 0..commit_count {
            changes.clear();
            for path_index in path_indexes.iter() {
                self.blob_count += 1;
                let blob = Record::from_content(Kind::Blob, make_blob_content(self.blob_count))?;
                let new = Some(FileState {
                    mode: Mode::File,
                    content: blob.reference(),
                });
                changes.push(Change {
                    path: make_path(path_index).into(),
                    old: None,
                    new,
                });
                self.blobs.push(blob);
            }
            let header = self.make_header(&branch, &[&tree]);
            tree = self.add_manifest(
                &tree,
                Manifest::build(&header, changes.iter().map(Change::to_entry))?,
            )?;
        }
        Ok((tree, changes))
    }

    /// Returns the header of a delta on the first of `parents`.
    fn make_header(&mut self, branch: &str, parents: &[&Tree]) -> ManifestHeader {
        self.manifest_count += 1;
        let parents = Vec::from_iter(parents.iter().filter_map(|parent| parent.id()));
        ManifestHeader {
            baseline: parents.first().copied(),
            parents,
            branch: branch.to_owned(),
            time_microseconds: self.manifest_count,
            ..ManifestHeader::default()
        }
    }

    fn add_manifest(&mut self, parent: &Tree, manifest: Manifest) -> Result<Tree> {
        let tree = parent
            .derive_tree(&manifest)
            .context("the baseline is not a link of the parent")?;
        self.manifests.push(manifest);
        Ok(tree)
    }
}
