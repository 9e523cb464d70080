//! The fleet's peak load while one agent floods the first hub, with one kind of request after another.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use serde::Serialize;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use weir_lib::{ApiError, HubClient, LogQuery, PageRequest, Queries};
use weir_node::ClientConfig;
use weir_protocol::{BranchRule, ListingQuery, Message, SyncError};

use super::print_json;
use super::soak::{MixedOptions, run_mixed_load, summarize_intervals};
use super::wire_agents::{REQUEST_TIMEOUT, WireAgents};
use crate::connection::Connection;
use crate::process::Weir;
use crate::workload::make_random;

/// A flood starts no request in this last part of its phase, so that it does not reach into the next.
const DRAIN_FRACTION: f64 = 0.2;
/// The most requests of one flood, which bounds the disk space that it takes.
const MAX_REQUEST_COUNT: u64 = 300_000;
const CONNECTION_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The exit status of a `weir` command whose error is retryable.
const RETRYABLE_EXIT_STATUS: i32 = 4;

#[derive(Args)]
pub(crate) struct Arguments {
    /// The floods, each of which has an equal part of --duration
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "none,pushes,listings,logs,clones,landings"
    )]
    floods: Vec<Flood>,
    /// The pushes a minute of the other wire clients; --rate is that of the real agents
    #[arg(long, default_value_t = 5000.0)]
    wire_rate: f64,
    /// The clones that run at a time in their flood
    #[arg(long, default_value_t = 8)]
    concurrent_clones: usize,
    #[command(flatten)]
    options: MixedOptions,
}

/// What the greedy agent repeats. It has the same token as the others.
#[derive(Clone, Copy, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Flood {
    None,
    /// Commits on new branches, 2,048 at a time
    Pushes,
    /// Wire queries for 4,096 heads, 64 at a time
    Listings,
    /// HTTP requests for 10,000 records of the timeline, 32 at a time
    Logs,
    /// `weir clone` of main without a checkout, --concurrent-clones at a time
    Clones,
    /// Commits that it then lands on main, 512 at a time
    Landings,
}

pub(super) fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        floods,
        wire_rate,
        concurrent_clones,
        options,
    } = arguments;
    let duration = options.load.clock.duration;
    let seed = options.load.seed;
    let phase_duration = Duration::from_secs_f64(duration / floods.len() as f64);
    let outcome = run_mixed_load(
        options,
        wire_rate / 60.0,
        |agents, config_path, directory| {
            for (index, &flood) in (0..).zip(&floods) {
                let start_time = agents.recorder.start_time + phase_duration * index;
                std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
                let phase = Arc::new(Phase {
                    flood,
                    concurrent_clones,
                    seed: seed.wrapping_mul(1000).wrapping_add(index.into()),
                    end_time: start_time + phase_duration.mul_f64(1.0 - DRAIN_FRACTION),
                    request_count: AtomicU64::new(0),
                    retryable_error_count: AtomicU64::new(0),
                });
                phase.run_flood(agents, config_path, directory)?;
                print_json(&json!({
                    "flood": flood,
                    "seconds": start_time.elapsed().as_secs(),
                    "request_count": phase.request_count,
                    "retryable_error_count": phase.retryable_error_count,
                }))?;
            }
            Ok(())
        },
    )?;
    outcome.print_report(&summarize_intervals(
        &outcome.records,
        duration,
        floods.len(),
    ))
}

struct Phase {
    flood: Flood,
    concurrent_clones: usize,
    seed: u64,
    end_time: Instant,
    request_count: AtomicU64,
    retryable_error_count: AtomicU64,
}

impl Phase {
    fn run_flood(
        self: &Arc<Self>,
        agents: &Arc<WireAgents>,
        config_path: &Path,
        directory: &Path,
    ) -> Result<()> {
        let config = ClientConfig::load(config_path)?;
        let hub_name = &config.hubs[0].name;
        match self.flood {
            Flood::None => Ok(()),
            Flood::Pushes => self.run_wire_clients(2048, agents, &config),
            Flood::Listings => self.run_wire_clients(64, agents, &config),
            Flood::Landings => self.run_wire_clients(512, agents, &config),
            Flood::Logs => self.run_threads(32, |_| {
                let page = PageRequest {
                    limit: Some(10_000),
                    cursor: None,
                };
                HubClient::connect(&config, hub_name, REQUEST_TIMEOUT)?
                    .list_manifests(&LogQuery::default(), &page)?;
                Ok(())
            }),
            Flood::Clones => self.run_threads(self.concurrent_clones, |index| {
                clone_leaf(
                    config_path,
                    hub_name,
                    &directory.join(format!("greedy-{index}")),
                )
            }),
        }
    }

    /// Returns the index of the next request, unless the flood has ended.
    fn begin_request(&self) -> Option<u64> {
        let add_request = |count| {
            (count < MAX_REQUEST_COUNT && Instant::now() < self.end_time).then_some(count + 1)
        };
        self.request_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_request)
            .ok()
    }

    /// Returns the pause before the next request. Any error that is not retryable fails the run.
    fn finish_request(&self, result: Result<()>) -> Result<Option<Duration>> {
        let Err(error) = result else { return Ok(None) };
        if error
            .downcast_ref()
            .is_some_and(|error: &SyncError| error.code.is_retryable())
            || error
                .downcast_ref()
                .is_some_and(|error: &ApiError| error.retryable)
        {
            self.retryable_error_count.fetch_add(1, Ordering::Relaxed);
            return Ok(Some(RETRY_DELAY));
        }
        Err(error)
    }

    fn run_threads(
        &self,
        thread_count: usize,
        send_request: impl Fn(u64) -> Result<()> + Sync,
    ) -> Result<()> {
        weir_os::threads::map_on_threads(&vec![(); thread_count], thread_count, |()| {
            while let Some(index) = self.begin_request() {
                if let Some(pause) = self.finish_request(send_request(index))? {
                    std::thread::sleep(pause);
                }
            }
            Ok(())
        })
        .map(drop)
    }

    fn run_wire_clients(
        self: &Arc<Self>,
        concurrency: usize,
        agents: &Arc<WireAgents>,
        config: &ClientConfig,
    ) -> Result<()> {
        // On the other clients' runtime, the flood would delay their timers.
        Runtime::new()?.block_on(async {
            let mut tasks = JoinSet::new();
            for _ in 0..CONNECTION_COUNT {
                let connection = Connection::open_as(config, &config.hubs[0], "greedy").await?;
                for _ in 0..concurrency / CONNECTION_COUNT {
                    tasks.spawn(
                        self.clone()
                            .repeat_wire_requests(agents.clone(), connection.clone()),
                    );
                }
            }
            tasks.join_all().await.into_iter().collect()
        })
    }

    async fn repeat_wire_requests(
        self: Arc<Self>,
        agents: Arc<WireAgents>,
        connection: Connection,
    ) -> Result<()> {
        while let Some(index) = self.begin_request() {
            let request = self.send_wire_request(&agents, &connection, index);
            if let Some(pause) =
                self.finish_request(tokio::time::timeout(REQUEST_TIMEOUT, request).await?)?
            {
                tokio::time::sleep(pause).await;
            }
        }
        Ok(())
    }

    async fn send_wire_request(
        &self,
        agents: &WireAgents,
        connection: &Connection,
        index: u64,
    ) -> Result<()> {
        if self.flood == Flood::Listings {
            let rules = vec![BranchRule {
                pattern: "*".to_owned(),
                depth: 1,
            }];
            let query = ListingQuery::Heads { rules, after: None };
            return match connection
                .call(|request_id| Message::List { request_id, query })
                .await?
            {
                Message::Listing { .. } => Ok(()),
                message => bail!("a listing got {message:?}"),
            };
        }
        let task = agents.generate_task(1, &mut make_random(self.seed, index))?;
        connection.push(&task.commits[0]).await?;
        if self.flood == Flood::Landings {
            agents.land_task(connection, task.task, task.source).await?;
        }
        Ok(())
    }
}

/// Clones a leaf into `root`, and deletes it.
fn clone_leaf(config_path: &Path, hub_name: &str, root: &Path) -> Result<()> {
    let weir = Weir::find()?;
    std::fs::create_dir(root)?;
    let config = config_path.canonicalize()?.to_string_lossy().into_owned();
    let scope = ["--branch", "main", "--depth", "1", "--no-checkout"];
    let (status, output) = weir.run_unchecked(
        root,
        &[["clone", &config, ".", "--hub", hub_name], scope].concat(),
    )?;
    weir.run_unchecked(root, &["daemon", "stop"])?;
    std::fs::remove_dir_all(root)?;
    match status {
        0 => Ok(()),
        RETRYABLE_EXIT_STATUS => {
            Err(SyncError::new(weir_protocol::ErrorCode::Unavailable, output).into())
        }
        _ => bail!("weir clone exited with {status}: {output}"),
    }
}
