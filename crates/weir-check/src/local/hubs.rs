//! The hub processes of a run on one machine.

use std::net::TcpListener;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::check::CONVERGENCE_LIMIT;
use crate::client::{Cli, load_hubs};
use crate::process::Process;

pub struct LocalHub {
    pub name: String,
    pub process: Option<Process>,
}

/// A cluster's directory and its members.
pub struct LocalCluster {
    pub cli: Cli,
    pub hubs: Vec<LocalHub>,
    created_hub_count: u64,
}

/// Finds a free loopback port below the ephemeral range, where no outgoing connection takes it meanwhile.
fn find_address() -> Result<String> {
    let listener =
        (0..1000).find_map(|_| TcpListener::bind(("127.0.0.1", rand::random_range(10_000..32_000))).ok());
    Ok(listener.context("no free loopback port")?.local_addr()?.to_string())
}

impl LocalCluster {
    /// Creates a cluster in the directory of `cli`, and waits until it serves.
    pub fn start(cli: Cli, hub_count: u64) -> Result<Self> {
        let mut cluster = Self { cli, hubs: Vec::new(), created_hub_count: 0 };
        let addresses = (0..hub_count).map(|_| cluster.allocate_hub()).collect::<Result<Vec<_>>>()?;
        let hub_options = addresses.iter().flat_map(|address| ["--hub", address]);
        run_cluster_command(&cluster.cli, &["init"].into_iter().chain(hub_options).collect::<Vec<_>>())?;
        cluster.start_hubs()?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    pub fn get_client_config(&self) -> PathBuf {
        self.cli.directory.join("client.toml")
    }

    pub fn get_path(&self, index: usize, extension: &str) -> PathBuf {
        self.cli.directory.join(format!("{}.{extension}", self.hubs[index].name))
    }

    /// Adds a stopped hub to the list, and returns its `NAME=ADDRESS`.
    pub fn allocate_hub(&mut self) -> Result<String> {
        self.created_hub_count += 1;
        let name = format!("hub-{}", self.created_hub_count);
        self.hubs.push(LocalHub { name: name.clone(), process: None });
        Ok(format!("{name}={}", find_address()?))
    }

    /// Starts the hubs that are stopped.
    pub fn start_hubs(&mut self) -> Result<()> {
        for index in 0..self.hubs.len() {
            if self.hubs[index].process.is_none() {
                let mut command = self.cli.build_command(&["hub", "--config"]);
                command.arg(self.get_path(index, "toml"));
                self.hubs[index].process = Some(Process::spawn(&mut command, &self.get_path(index, "log"))?);
            }
        }
        Ok(())
    }

    /// Waits for every hub's readiness. P1 covers one lost disk at a time.
    pub fn wait_until_serving(&self) -> Result<()> {
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        for hub in load_hubs(&self.get_client_config())? {
            while let Err(failure) = hub.get_bytes("/healthz") {
                ensure!(Instant::now() < deadline, "{} does not serve: {failure:?}", hub.name);
                thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    }
}

/// Runs a `weir cluster` command in the cluster's directory. As documented, it is repeated after exit status 4.
pub fn run_cluster_command(cli: &Cli, arguments: &[&str]) -> Result<()> {
    cli.run_with_retries(&[&["cluster"], arguments, &["--directory", "."]].concat()).map(drop)
}
