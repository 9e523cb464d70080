//! Manifests that arrive first, and the blobs that arrive after them.

use crate::workload::placeholder::{make_placeholder_blob, make_placeholder_manifest};
use anyhow::Result;
use clap::ValueEnum;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use weir_format::{Artifact, Id, Kind, Manifest, Record, Reference};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(super) enum WorkloadName {
    /// 200,000 deferred deltas that each lack 3 blobs; 1,000,000 unrelated blobs arrive
    Unrelated,
    /// The same deltas; their 600,000 blobs arrive shuffled
    Deltas,
    /// 100,000 manifests wait for one blob
    HotBlob,
    /// 1,000 manifests of the same 60,000 files, whose blobs arrive in path order
    FullInOrder,
    /// The same, in reverse path order
    FullReversed,
    /// The same, shuffled
    FullShuffled,
    /// 5,000 chains 40 deep, newest first; each root lacks one blob
    Chains,
    /// One chain 100,000 deep, newest first; the root lacks one blob
    DeepChain,
}

#[derive(Default)]
pub(super) struct Workload {
    pub manifests: Vec<(Reference, Record)>,
    pub blobs: Vec<Reference>,
    pub expected_closed_count: usize,
}

impl WorkloadName {
    pub(super) fn generate(self, seed: u64) -> Result<Workload> {
        let make_blobs = |count| {
            (0..count)
                .map(|number| make_placeholder_blob(seed, number))
                .collect()
        };
        let mut workload = Workload::default();
        match self {
            Self::Unrelated | Self::Deltas => {
                workload.blobs = make_blobs(600_000);
                for (number, files) in workload.blobs.clone().chunks(3).enumerate() {
                    workload.add(make_placeholder_manifest(number, None, files)?);
                }
            }
            Self::HotBlob => {
                workload.blobs = make_blobs(1);
                for number in 0..100_000 {
                    workload.add(make_placeholder_manifest(number, None, &workload.blobs)?);
                }
            }
            Self::FullInOrder | Self::FullReversed | Self::FullShuffled => {
                // The manifests share one record to save 3 GB. Each load still decodes and hashes it.
                workload.blobs = make_blobs(60_000);
                workload.add(make_placeholder_manifest(0, None, &workload.blobs)?);
                for number in 1..1000_u32 {
                    let reference =
                        Reference::manifest(Id::compute(Kind::Manifest, &number.to_le_bytes()));
                    workload
                        .manifests
                        .push((reference, workload.manifests[0].1.clone()));
                }
            }
            Self::Chains => workload.add_chains(make_blobs(5000), 40)?,
            Self::DeepChain => workload.add_chains(make_blobs(1), 100_000)?,
        }
        workload.expected_closed_count = workload.manifests.len();
        match self {
            Self::FullReversed => workload.blobs.reverse(),
            Self::FullShuffled | Self::Deltas => {
                workload.blobs.shuffle(&mut ChaCha8Rng::seed_from_u64(seed))
            }
            Self::Unrelated => {
                workload.blobs = (0..1_000_000)
                    .map(|number| make_placeholder_blob(!seed, number))
                    .collect();
                workload.expected_closed_count = 0;
            }
            _ => {}
        }
        Ok(workload)
    }
}

impl Workload {
    fn add(&mut self, manifest: Manifest) -> Id {
        let record = Record::from_artifact(&Artifact::Manifest(manifest));
        self.manifests.push((record.reference(), record.clone()));
        record.id
    }

    fn add_chains(&mut self, root_blobs: Vec<Reference>, depth: usize) -> Result<()> {
        for &blob in &root_blobs {
            let mut parent = self.add(make_placeholder_manifest(0, None, &[blob])?);
            for number in 1..depth {
                parent = self.add(make_placeholder_manifest(number, Some(parent), &[])?);
            }
        }
        self.manifests.reverse();
        self.blobs = root_blobs;
        Ok(())
    }
}
