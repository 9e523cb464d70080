//! Two hub processes, and the clients that load and observe the first.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use weir_format::{Lane, Record};
use weir_lib::HubClient;
use weir_lib::HubStatus;
use weir_node::{ClientConfig, WireClient};

use crate::process::{LocalCluster, Weir};
use crate::usage::read_process_field;

const CONNECTION_COUNT: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct TestCluster {
    pub weir: Weir,
    pub config: ClientConfig,
    pub hubs: LocalCluster,
    pub directory: TempDir,
    runtime: Runtime,
}

impl TestCluster {
    pub(super) fn start(parent_directory: &Path) -> Result<Self> {
        let (weir, directory) = (Weir::find()?, tempfile::tempdir_in(parent_directory)?);
        let hubs = LocalCluster::start(&weir, &directory.path().join("cluster"), 2)?;
        let config = ClientConfig::load(&hubs.get_client_config())?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .enable_all()
            .build()?;
        Ok(Self {
            weir,
            config,
            hubs,
            directory,
            runtime,
        })
    }

    /// Sends each item of `pushes` to the first hub, several at a time, and returns the time that
    /// each took until two hubs held it durably.
    pub(super) fn push_all(&self, pushes: Vec<Vec<Record>>) -> Result<Vec<Duration>> {
        let connection_count = CONNECTION_COUNT.min(pushes.len());
        let queue = Arc::new(Mutex::new(pushes.into_iter()));
        let mut tasks = JoinSet::new();
        for _ in 0..connection_count {
            let (config, queue) = (self.config.clone(), queue.clone());
            let task = async move {
                let (mut client, _) =
                    WireClient::connect(&config, &config.hubs[0], "bench", Lane::Small).await?;
                let mut latencies = Vec::new();
                while let Some(records) = { queue.lock().ok().and_then(|mut queue| queue.next()) } {
                    let start = Instant::now();
                    tokio::time::timeout(TIMEOUT, client.push(&records, false)).await??;
                    latencies.push(start.elapsed());
                }
                anyhow::Ok(latencies)
            };
            tasks.spawn_on(task, self.runtime.handle());
        }
        Ok(self
            .runtime
            .block_on(tasks.join_all())
            .into_iter()
            .collect::<Result<Vec<_>>>()?
            .concat())
    }

    /// Pushes each of `manifests` in turn until it is visible, while `is_running` holds.
    pub(super) fn push_while(
        &self,
        manifests: impl Iterator<Item = Result<Record>>,
        mut is_running: impl FnMut() -> Result<bool>,
    ) -> Result<Vec<Duration>> {
        let connecting =
            WireClient::connect(&self.config, &self.config.hubs[0], "probe", Lane::Small);
        let (mut client, _) = self.runtime.block_on(connecting)?;
        let mut latencies = Vec::new();
        for record in manifests {
            let (records, start) = ([record?], Instant::now());
            self.runtime.block_on(async {
                tokio::time::timeout(TIMEOUT, client.push(&records, true)).await
            })??;
            latencies.push(start.elapsed());
            if !is_running()? {
                break;
            }
        }
        Ok(latencies)
    }

    pub(super) fn connect_http(&self, hub_index: usize) -> Result<HubClient> {
        Ok(HubClient::connect(
            &self.config,
            &self.config.hubs[hub_index].name,
            TIMEOUT,
        )?)
    }

    /// Polls the first hub until `predicate` holds for its status.
    pub(super) fn wait_until(&self, predicate: impl Fn(&HubStatus) -> bool) -> Result<()> {
        let (client, start) = (self.connect_http(0)?, Instant::now());
        loop {
            let status = client.get_status()?;
            if predicate(&status) {
                return Ok(());
            }
            ensure!(
                start.elapsed() < TIMEOUT,
                "the hub is still at {status:?} after {TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn get_pid(&self) -> Result<u64> {
        self.hubs.run_command(&["status"])?["hubs"][0]["pid"]
            .as_u64()
            .context("the first hub has no pid")
    }

    /// Returns the first hub's anonymous resident memory.
    pub(super) fn read_anonymous_mb(&self) -> Result<f64> {
        Ok(
            (read_process_field(self.get_pid()?, "status", "RssAnon:")? as f64 * 1.024 / 1000.0)
                .round(),
        )
    }

    /// Returns the user and system time of the first hub.
    pub(super) fn read_cpu_time(&self) -> Result<Duration> {
        let text = std::fs::read_to_string(format!("/proc/{}/stat", self.get_pid()?))?;
        let fields = text
            .rsplit(')')
            .next()
            .unwrap_or_default()
            .split_whitespace();
        let tick_count = fields
            .skip(11)
            .take(2)
            .map(str::parse::<u64>)
            .sum::<Result<u64, _>>()?;
        Ok(Duration::from_millis(tick_count * 10))
    }
}
