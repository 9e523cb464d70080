//! Scoped leaves in this process.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use weir_format::Id;
use weir_history::Tree;
use weir_node::{ClientConfig, LEAF_STORE_DIRECTORY, LeafHandle, ScopeConfig};
use weir_protocol::BranchRequest;
use weir_sync::{Request, Tuning, read_branch_record};

use super::Arguments;
use crate::statistics::to_milliseconds;

const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Latencies {
    pub(super) wait_ms: Vec<f64>,
    pub(super) pull_ms: Vec<f64>,
}

pub(super) struct Followers {
    /// Each leaf with its directory. The idle ones come last.
    leaves: Vec<(LeafHandle, PathBuf)>,
    active_count: usize,
    latencies: Mutex<Latencies>,
}

/// Clones the tip of `main` from the hub `hub_name` into `directory`.
pub(crate) fn clone_leaf(
    config: &ClientConfig,
    hub_name: &str,
    directory: &Path,
    tuning: Tuning,
) -> Result<LeafHandle> {
    let config = ClientConfig {
        preferred_hub: Some(hub_name.to_owned()),
        scope: ScopeConfig {
            branches: vec!["main".to_owned()],
            depth: Some(1),
            rev: None,
        },
        ..config.clone()
    };
    LeafHandle::create(directory, &config)?;
    let leaf = LeafHandle::open_with_tuning(directory, tuning)?;
    pull_confirmed_tip(&leaf)?;
    Ok(leaf)
}

pub(super) fn get_last_hub(config: &ClientConfig) -> &str {
    &config.hubs[config.hubs.len() - 1].name
}

/// Does what `weir pull` does.
pub(crate) fn pull_confirmed_tip(leaf: &LeafHandle) -> Result<()> {
    let mut confirmation = leaf.begin_request(Request::Branch(BranchRequest::ConfirmTips));
    leaf.pull(TIMEOUT)?;
    confirmation.wait(TIMEOUT)?;
    Ok(())
}

impl Followers {
    pub(super) fn create(
        config: &ClientConfig,
        directory: &Path,
        arguments: &Arguments,
    ) -> Result<Self> {
        let mut tuning = Tuning::default();
        if arguments.on_demand {
            tuning.leaf_idle_timeout = Duration::ZERO;
        }
        let leaves = (0..arguments.followers + arguments.idle_followers)
            .into_par_iter()
            .map(|index| {
                let directory = directory.join(format!("leaf-{index}"));
                let leaf = clone_leaf(config, get_last_hub(config), &directory, tuning.clone())?;
                Ok((leaf, directory))
            });
        Ok(Self {
            leaves: leaves.collect::<Result<_>>()?,
            active_count: arguments.followers,
            latencies: Mutex::default(),
        })
    }

    pub(super) fn begin_task(&self, index: usize) -> Result<()> {
        let start_time = Instant::now();
        pull_confirmed_tip(&self.leaves[index].0)?;
        let latency_ms = to_milliseconds(start_time.elapsed());
        self.latencies.lock().pull_ms.push(latency_ms);
        Ok(())
    }

    pub(super) fn receive_handoff(&self, index: usize, id: Id) -> Result<()> {
        let start_time = Instant::now();
        self.leaves[index].0.wait_until_visible(id, TIMEOUT)?;
        let latency_ms = to_milliseconds(start_time.elapsed());
        self.latencies.lock().wait_ms.push(latency_ms);
        Ok(())
    }

    pub(super) fn take_latencies(&self) -> Latencies {
        std::mem::take(&mut self.latencies.lock())
    }

    /// Keeps the active leaves in use for `duration`. Above a `speed` of 1, they pull `speed` times a second.
    pub(super) fn follow(&self, duration: Duration, speed: f64) -> Result<()> {
        let active_leaves = &self.leaves[..self.active_count];
        let mut time = Instant::now();
        let end_time = time + duration;
        while time < end_time {
            let begin_request = |(leaf, _): &(LeafHandle, PathBuf)| {
                leaf.begin_request(if speed > 1.0 {
                    Request::Pull
                } else {
                    // The leaf answers this itself.
                    Request::ListBranchRecords { branch: None }
                })
            };
            for mut request in Vec::from_iter(active_leaves.iter().map(begin_request)) {
                request.wait(TIMEOUT)?;
            }
            let interval_seconds = if speed > 1.0 { 1.0 / speed } else { 60.0 };
            time = Instant::now().max(time + Duration::from_secs_f64(interval_seconds));
            std::thread::sleep(time.min(end_time).saturating_duration_since(Instant::now()));
        }
        Ok(())
    }

    /// Returns the bytes of each store, without the unused space of its log.
    pub(super) fn measure_store_bytes(&self) -> Vec<u64> {
        let measure = |(leaf, directory): &(LeafHandle, PathBuf)| {
            let entries = walkdir::WalkDir::new(directory.join(LEAF_STORE_DIRECTORY));
            let summary_bytes: u64 = (entries.into_iter().flatten())
                .filter(|entry| entry.path().extension() == Some("summary".as_ref()))
                .filter_map(|entry| Some(entry.metadata().ok()?.len()))
                .sum();
            let status = leaf.store().get_status();
            status.log_bytes + summary_bytes + status.index_bytes
        };
        self.leaves.iter().map(measure).collect()
    }

    /// Fails unless each leaf, after a pull, shows `tree` as its tip and can read all its files.
    pub(super) fn check_files(&self, tree: &Tree) -> Result<()> {
        self.leaves.par_iter().try_for_each(|(leaf, directory)| {
            pull_confirmed_tip(leaf)?;
            let tip = read_branch_record(leaf.store(), "main")?.and_then(|record| record.get_tip());
            ensure!(tip == tree.id(), "{directory:?} shows the tip {tip:?}");
            for (_, file) in tree.iterate_files() {
                ensure!(
                    leaf.store().read_artifact(file.content)?.is_some(),
                    "{directory:?} lacks {}",
                    file.content
                );
            }
            Ok(())
        })
    }
}
