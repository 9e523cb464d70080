//! The small-push benchmark: push-only agents that speak the wire protocol to the hubs, without leaves.

mod agent;
mod timer;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;
use weir_node::ClientConfig;

use self::agent::{Agent, AgentRecord, SharedTip};
use crate::statistics::{Summary, summarize_samples};

/// Shapes the load.
#[derive(Args, Clone, Debug)]
pub(crate) struct SmallPushOptions {
    /// Pushes a second; each of several rates is a separate run on the same cluster
    #[arg(long, value_delimiter = ',', default_value = "16000")]
    pub rates: Vec<f64>,
    /// Seconds for which pushes start, at each rate
    #[arg(long, default_value_t = 10.0)]
    pub duration: f64,
    /// The number of agents, each with one connection and at most one push in flight
    #[arg(long, default_value_t = 512)]
    pub agents: usize,
    /// Push to one branch, each time on the newest acknowledged manifest of any agent
    #[arg(long)]
    pub shared_branch: bool,
    /// The seed of the arrivals and content
    #[arg(long)]
    pub seed: u64,
}

/// The result at one rate.
#[derive(Serialize)]
pub(crate) struct SmallPushReport {
    pub offered_per_second: f64,
    /// Acknowledged pushes, over the time until the last acknowledgement.
    pub acknowledged_per_second: f64,
    pub acknowledgement_ms: Summary,
    pub failure_count: usize,
    pub first_error: Option<String>,
    pub pushed_megabytes: f64,
}

/// Runs the load at each rate, and checks what the hubs hold afterwards. Nothing else may push meanwhile.
pub(crate) fn run_small_pushes(
    config: &ClientConfig,
    options: &SmallPushOptions,
) -> Result<Vec<SmallPushReport>> {
    ensure!(options.agents > 0, "--agents must be at least 1");
    let runtime = tokio::runtime::Runtime::new()?;
    let run_rate = |(run_index, &rate): (usize, &f64)| {
        let initial_count = verification::wait_for_agreement(config, 0)?;
        let seed = options
            .seed
            .wrapping_mul(1000)
            .wrapping_add(run_index as u64);
        let (records, elapsed) = runtime.block_on(run_agents(config, options, rate, seed))?;
        let latencies = || {
            records
                .iter()
                .flat_map(|record| record.latencies_ms.iter().copied())
        };
        let failure_count = latencies().filter(|latency| latency.is_infinite()).count();
        let acknowledged_count = latencies().count() - failure_count;
        verification::wait_for_agreement(config, initial_count + acknowledged_count as u64)?;
        runtime.block_on(verification::check_content(config, &records))?;
        Ok(SmallPushReport {
            offered_per_second: rate,
            acknowledged_per_second: (acknowledged_count as f64 / elapsed.as_secs_f64()).round(),
            acknowledgement_ms: summarize_samples(latencies()),
            failure_count,
            first_error: records.iter().find_map(|record| record.first_error.clone()),
            pushed_megabytes: (records
                .iter()
                .map(|record| record.pushed_bytes as f64)
                .sum::<f64>()
                / 1e6)
                .round(),
        })
    };
    options.rates.iter().enumerate().map(run_rate).collect()
}

async fn run_agents(
    config: &ClientConfig,
    options: &SmallPushOptions,
    rate: f64,
    seed: u64,
) -> Result<(Vec<AgentRecord>, Duration)> {
    let shared_tip = options
        .shared_branch
        .then(|| Arc::new(SharedTip::default()));
    let mut agents = Vec::new();
    for index in 0..options.agents {
        let hub = &config.hubs[assign_hub(index, options.agents, config.hubs.len())];
        agents.push(Agent::connect(config, hub, index, seed, shared_tip.clone()).await?);
    }
    let started = Instant::now();
    let (agent_rate, duration) = (rate / options.agents as f64, options.duration);
    let tasks: JoinSet<AgentRecord> = agents
        .into_iter()
        .map(|agent| agent.run(started, agent_rate, duration))
        .collect();
    Ok((tasks.join_all().await, started.elapsed()))
}

/// Spreads agents over hubs by a Zipf distribution.
fn assign_hub(agent_index: usize, agent_count: usize, hub_count: usize) -> usize {
    let get_cumulative_weight =
        |count: usize| (1..=count).map(|rank| 1.0 / rank as f64).sum::<f64>();
    let position = get_cumulative_weight(hub_count) * agent_index as f64 / agent_count as f64;
    (1..hub_count)
        .take_while(|&count| get_cumulative_weight(count) <= position)
        .count()
}
