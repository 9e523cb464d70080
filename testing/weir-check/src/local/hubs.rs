//! The hub processes of a run on one machine.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::check::CONVERGENCE_LIMIT;
use crate::client::{Cli, Hub, Response, load_hubs};
use crate::process::Process;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    let listener = (0..1000)
        .find_map(|_| TcpListener::bind(("127.0.0.1", rand::random_range(10_000..32_000))).ok());
    Ok(listener
        .context("no free loopback port")?
        .local_addr()?
        .to_string())
}

impl LocalCluster {
    /// Creates a cluster in the directory of `cli`, and waits until it serves.
    pub fn start(cli: Cli, hub_count: u64) -> Result<Self> {
        let mut cluster = Self {
            cli,
            hubs: Vec::new(),
            created_hub_count: 0,
        };
        let addresses = (0..hub_count)
            .map(|_| cluster.allocate_hub())
            .collect::<Result<Vec<_>>>()?;
        let hub_options = addresses.iter().flat_map(|address| ["--hub", address]);
        run_cluster_command(
            &cluster.cli,
            &["init"].into_iter().chain(hub_options).collect::<Vec<_>>(),
        )?;
        cluster.start_hubs()?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    pub fn get_client_config(&self) -> PathBuf {
        self.cli.directory.join("client.toml")
    }

    pub fn get_path(&self, index: usize, extension: &str) -> PathBuf {
        self.cli
            .directory
            .join(format!("{}.{extension}", self.hubs[index].name))
    }

    /// Adds a stopped hub to the list, and returns its `NAME=ADDRESS`.
    pub fn allocate_hub(&mut self) -> Result<String> {
        self.created_hub_count += 1;
        let name = format!("hub-{}", self.created_hub_count);
        self.hubs.push(LocalHub {
            name: name.clone(),
            process: None,
        });
        Ok(format!("{name}={}", find_address()?))
    }

    /// Starts a hub, unless it runs.
    pub fn start_hub(&mut self, index: usize) -> Result<()> {
        if self.hubs[index].process.is_none() {
            let mut command = self.cli.build_command(&["hub", "--config"]);
            command.arg(self.get_path(index, "toml"));
            self.hubs[index].process =
                Some(Process::spawn(&mut command, &self.get_path(index, "log"))?);
        }
        Ok(())
    }

    /// Starts the hubs that are stopped.
    pub fn start_hubs(&mut self) -> Result<()> {
        (0..self.hubs.len()).try_for_each(|index| self.start_hub(index))
    }

    /// Sends a signal to a running hub.
    pub fn signal_hub(&self, index: usize, signal: Signal) -> Result<()> {
        let hub = &self.hubs[index];
        hub.process
            .as_ref()
            .with_context(|| format!("{} is stopped", hub.name))?
            .send_signal(signal)
    }

    /// Creates an HTTP client of a hub.
    pub fn create_client(&self, index: usize) -> Result<Hub> {
        let name = &self.hubs[index].name;
        let client = load_hubs(&self.get_client_config())?
            .into_iter()
            .find(|hub| hub.name == *name);
        client.with_context(|| format!("client.toml lacks {name}"))
    }

    /// Repeats a request to each hub until it succeeds, for at most P5's limit in all. `action` is for the error message.
    pub fn wait_for_hubs<T>(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        action: &str,
        send_request: impl Fn(&Hub) -> Response<T>,
    ) -> Result<()> {
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        for index in indexes {
            let hub = self.create_client(index)?;
            while let Err(failure) = send_request(&hub) {
                ensure!(
                    Instant::now() < deadline,
                    "{} does not {action}: {failure:?}",
                    hub.name
                );
                thread::sleep(POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// Waits until a hub reports its status, which it must also do while it is recovering.
    pub fn wait_until_listening(&self, index: usize) -> Result<()> {
        self.wait_for_hubs([index], "report its status", |hub| {
            hub.get_json("/v1/status")
        })
    }

    /// Waits until a hub rewrites its position file, which it does once a second under load.
    pub fn wait_for_new_position(&self, index: usize) -> Result<()> {
        let path = self.get_path(index, "position");
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        let old_position = fs::read(&path)?;
        while fs::read(&path)? == old_position {
            ensure!(
                Instant::now() < deadline,
                "{} does not change under load",
                path.display()
            );
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits for every hub's readiness. P1 covers one lost disk at a time.
    pub fn wait_until_serving(&self) -> Result<()> {
        self.wait_for_hubs(0..self.hubs.len(), "serve", |hub| hub.get_bytes("/healthz"))
    }
}

/// Runs a `weir cluster` command in the cluster's directory. As documented, it is repeated after exit status 4.
pub fn run_cluster_command(cli: &Cli, arguments: &[&str]) -> Result<()> {
    cli.run_with_retries(&[&["cluster"], arguments, &["--directory", "."]].concat())
        .map(drop)
}
