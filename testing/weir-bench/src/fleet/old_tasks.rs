//! Tasks that forked many landings ago, and the real landings that make them old.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use weir_format::Id;
use weir_node::ClientConfig;

use super::TreeOptions;
use super::record::Clock;
use super::soak::{WireLoad, connect_wire_agents, run_beside_wire_agents};
use super::wire_agents::WireAgents;
use crate::workload::make_random;

/// Begins the branch of an old task, whose handoffs are reported on their own.
pub(super) const OLD_BRANCH_PREFIX: &str = "old-";
/// The newest fork point of an old task is this fraction of the added landings old, and the oldest all of them.
const MIN_AGE_DIVISOR: usize = 6;
/// The wire clients that add landings at once. More would mostly conflict.
const LANDING_CLIENT_COUNT: usize = 32;

#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OldTaskOptions {
    /// The output of `add-landings`: the fork points of old tasks [default: no task is old]
    #[arg(long)]
    pub(super) old_tips: Option<PathBuf>,
    /// The share of the new tasks that fork from one of those
    #[arg(long, default_value_t = 0.05)]
    old_task_share: f64,
}

impl OldTaskOptions {
    pub(super) fn load_old_tips(&self) -> Result<OldTips> {
        let mut old_tips = OldTips {
            ids: Vec::new(),
            share: self.old_task_share,
        };
        if let Some(path) = &self.old_tips {
            let describe = || format!("{} is no output of add-landings", path.display());
            let bytes = fs::read(path).with_context(describe)?;
            old_tips.ids = serde_json::from_slice(&bytes).with_context(describe)?;
        }
        Ok(old_tips)
    }
}

#[derive(Default)]
pub(super) struct OldTips {
    ids: Vec<Id>,
    share: f64,
}

impl OldTips {
    /// Returns the fork point of a new task, if that is old. Without old tips it draws nothing from `random`.
    pub(super) fn choose_fork_point(&self, random: &mut impl Rng) -> Option<Id> {
        let is_old = !self.ids.is_empty() && random.random::<f64>() < self.share;
        is_old.then(|| self.ids.choose(random).copied())?
    }
}

/// Lands `landing_count` tasks of the workload as fast as the hubs allow, checks them, and returns the old tips.
pub(super) fn add_landings(
    client_config: &Path,
    tree: TreeOptions,
    landing_count: usize,
    seed: u64,
) -> Result<Vec<Id>> {
    let config = ClientConfig::load(client_config)?;
    let idle_load = WireLoad {
        pushes_per_second: 0.0,
        max_task_file_count: usize::MAX,
        landing_share: 0.0,
        large_landing_share: 0.0,
        schedule: Default::default(),
    };
    let outcome = run_beside_wire_agents(
        &config,
        tree,
        (Clock::from_duration(1.0), seed),
        idle_load,
        &[],
        |_| Ok(Vec::new()),
        |agents| {
            tokio::runtime::Runtime::new()?.block_on(land_tasks(
                &config,
                agents,
                landing_count,
                seed,
            ))
        },
    )?;
    let violations = outcome.violations;
    ensure!(
        violations.is_empty(),
        "the landings had violations: {violations:?}"
    );
    let newest_first = outcome.tips.into_iter().rev();
    Ok(newest_first
        .take(landing_count)
        .skip(landing_count / MIN_AGE_DIVISOR)
        .collect())
}

async fn land_tasks(
    config: &ClientConfig,
    agents: &Arc<WireAgents>,
    landing_count: usize,
    seed: u64,
) -> Result<()> {
    let next_index = Arc::new(AtomicUsize::new(0));
    let mut clients = JoinSet::new();
    for connection in (connect_wire_agents(config).await?.into_iter()).take(LANDING_CLIENT_COUNT) {
        let (agents, next_index) = (agents.clone(), next_index.clone());
        clients.spawn(async move {
            while let index = next_index.fetch_add(1, Ordering::Relaxed)
                && index < landing_count
            {
                // The load of the same seed uses the lower streams.
                let mut random = make_random(seed, (1 << 62) + index as u64);
                let mut has_landed = false;
                while !has_landed {
                    let generated = agents.generate_task(1, &mut random)?;
                    connection.push(&generated.commits[0]).await?;
                    has_landed =
                        (agents.land_task(&connection, generated.task, generated.source)).await?;
                }
            }
            anyhow::Ok(())
        });
    }
    clients.join_all().await.into_iter().collect()
}
