//! The hub processes of a run on one machine.

use std::fs;
use std::net::TcpStream;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::Value;

use super::proxy::Proxy;
use crate::check::CONVERGENCE_LIMIT;
use crate::client::{Cli, Hub, Node, Response, load_hubs};
use crate::process::Process;

const MAX_VOTER_COUNT: usize = 5;
/// The changes of a tip after which landings have certainly resumed.
const AWAITED_TIP_COUNT: usize = 5;
/// The start of a position file, which changes with each flush and says nothing about peers.
const POSITION_HEADER_BYTES: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct LocalHub {
    pub name: String,
    pub process: Option<Process>,
    /// The binary of its next start.
    pub binary: PathBuf,
}

/// A cluster's directory and its members.
pub(super) struct LocalCluster {
    pub cli: Cli,
    pub hubs: Vec<LocalHub>,
    created_hub_count: u64,
    port_reservations: Vec<UnixListener>,
    /// The link from each of the first hubs to each other one, with their indexes.
    proxies: Vec<([usize; 2], Proxy)>,
}

/// Finds a free loopback port below the ephemeral range, where no outgoing connection takes it meanwhile. While the returned
/// listener is open, no other cluster takes it from a stopped hub either, since `weir cluster up` binds the same name.
fn reserve_port() -> Result<(u16, UnixListener)> {
    let try_reserve = |port: u16| {
        let name = SocketAddr::from_abstract_name(format!("weir-port-{port}")).ok()?;
        let reservation = UnixListener::bind_addr(&name).ok()?;
        // Unlike a listener, this leaves no socket in a child process that another thread is starting.
        let is_free = TcpStream::connect(("127.0.0.1", port)).is_err();
        is_free.then_some((port, reservation))
    };
    (0..1000)
        .find_map(|_| try_reserve(rand::random_range(10_000..32_000)))
        .context("no free loopback port")
}

/// Starts a proxy for `hub`, an entry of a configuration's `hubs`, and gives that entry the proxy's address.
pub(super) fn interpose_proxy(hub: &mut toml::Value) -> Result<Proxy> {
    let address = hub["address"].as_str().context("address is no string")?;
    let proxy = Proxy::start(address.parse()?)?;
    hub["address"] = proxy.address.to_string().into();
    Ok(proxy)
}

impl LocalCluster {
    /// Creates a cluster in the directory of `cli`, and waits until it serves.
    pub(super) fn start(cli: Cli, hub_count: u64) -> Result<Self> {
        let mut cluster = Self {
            cli,
            hubs: Vec::new(),
            created_hub_count: 0,
            port_reservations: Vec::new(),
            proxies: Vec::new(),
        };
        let addresses = (0..hub_count)
            .map(|_| cluster.allocate_hub())
            .collect::<Result<Vec<_>>>()?;
        let hub_options = addresses.iter().flat_map(|address| ["--hub", address]);
        run_cluster_command(
            &cluster.cli,
            &["init"].into_iter().chain(hub_options).collect::<Vec<_>>(),
        )?;
        cluster.interpose_proxies()?;
        cluster.start_hubs()?;
        run_cluster_command(&cluster.cli, &["bootstrap"])?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    /// Makes each hub reach each other one through a proxy.
    fn interpose_proxies(&mut self) -> Result<()> {
        for index in 0..self.hubs.len() {
            let path = self.get_path(index, "toml");
            let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
            let peers = config["hubs"].as_array_mut().context("hubs is no array")?;
            for (peer_index, peer) in peers.iter_mut().enumerate() {
                if peer_index != index {
                    self.proxies
                        .push(([index, peer_index], interpose_proxy(peer)?));
                }
            }
            fs::write(path, config.to_string())?;
        }
        Ok(())
    }

    /// Cuts the links between the hubs `indexes` and the others, and restores the rest. No hub may have been replaced.
    pub(super) fn isolate_hubs(&self, indexes: &[usize]) {
        for ([first, second], proxy) in &self.proxies {
            proxy.set_blocked(indexes.contains(first) != indexes.contains(second));
        }
    }

    /// Cuts every link but those among the hubs `indexes`. No hub may have been replaced.
    pub(super) fn keep_links_within(&self, indexes: &[usize]) {
        for (ends, proxy) in &self.proxies {
            proxy.set_blocked(!ends.iter().all(|index| indexes.contains(index)));
        }
    }

    pub(super) fn get_client_config(&self) -> PathBuf {
        self.cli.directory.join("client.toml")
    }

    pub(super) fn get_path(&self, index: usize, extension: &str) -> PathBuf {
        self.cli
            .directory
            .join(format!("{}.{extension}", self.hubs[index].name))
    }

    /// Adds a stopped hub to the list, and returns its `NAME=ADDRESS`.
    pub(super) fn allocate_hub(&mut self) -> Result<String> {
        self.created_hub_count += 1;
        let name = format!("hub-{}", self.created_hub_count);
        self.hubs.push(LocalHub {
            name: name.clone(),
            process: None,
            binary: self.cli.binary.clone(),
        });
        let (port, reservation) = reserve_port()?;
        self.port_reservations.push(reservation);
        Ok(format!("{name}=127.0.0.1:{port}"))
    }

    /// Starts a hub, unless it runs.
    pub(super) fn start_hub(&mut self, index: usize) -> Result<()> {
        if self.hubs[index].process.is_none() {
            let mut command = self.cli.build_program_command(&self.hubs[index].binary);
            command
                .args(["hub", "--config"])
                .arg(self.get_path(index, "toml"));
            self.hubs[index].process =
                Some(Process::spawn(&mut command, &self.get_path(index, "log"))?);
        }
        Ok(())
    }

    /// Starts the hubs that are stopped.
    pub(super) fn start_hubs(&mut self) -> Result<()> {
        (0..self.hubs.len()).try_for_each(|index| self.start_hub(index))
    }

    /// Sends a signal to a running hub.
    pub(super) fn signal_hub(&self, index: usize, signal: Signal) -> Result<()> {
        let hub = &self.hubs[index];
        hub.process
            .as_ref()
            .with_context(|| format!("{} is stopped", hub.name))?
            .send_signal(signal)
    }

    /// Creates an HTTP client of a hub.
    pub(super) fn create_client(&self, index: usize) -> Result<Hub> {
        let name = &self.hubs[index].name;
        let client = load_hubs(&self.get_client_config())?
            .into_iter()
            .find(|hub| hub.name == *name);
        client.with_context(|| format!("client.toml lacks {name}"))
    }

    /// Repeats a request to each hub until it succeeds, for at most P5's limit in all. `action` is for the error message.
    pub(super) fn wait_for_hubs<T>(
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

    /// Waits until a hub reports its status, which it must also do while it is recovering. One that has lost data may
    /// not know which tokens are revoked, and then gives any but the administrator's a retryable error.
    pub(super) fn wait_until_listening(&self, index: usize) -> Result<()> {
        let admin: toml::Table =
            fs::read_to_string(self.cli.directory.join("admin.toml"))?.parse()?;
        let secret = admin["client"]["token"]
            .as_str()
            .context("token is no string")?;
        self.wait_for_hubs([index], "report its status", |hub| {
            hub.with_token(secret).get_json("/v1/status")
        })?;
        if let Err(failure) = self.create_client(index)?.get_json("/v1/status") {
            let name = &self.hubs[index].name;
            ensure!(
                failure.is_retryable,
                "{name} refuses a valid token for good: {failure:?}"
            );
        }
        Ok(())
    }

    /// Waits until a hub rewrites its position file, which it does once a second under load.
    pub(super) fn wait_for_new_position(&self, index: usize) -> Result<()> {
        let path = self.get_path(index, "position");
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        let old_position = fs::read(&path)?;
        while fs::read(&path)?.get(POSITION_HEADER_BYTES..)
            == old_position.get(POSITION_HEADER_BYTES..)
        {
            ensure!(
                Instant::now() < deadline,
                "{} does not change under load",
                path.display()
            );
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits until every hub is ready and has reached its bound. P1 and P6 cover one lost disk at a time.
    pub(super) fn wait_until_serving(&self) -> Result<()> {
        self.wait_for_leader().map(drop)
    }

    /// Like [`Self::wait_until_serving`], and returns the index of the leader.
    pub(super) fn wait_for_leader(&self) -> Result<usize> {
        self.wait_for_hubs(0..self.hubs.len(), "serve", |hub| hub.get_bytes("/healthz"))?;
        let clients = (0..self.hubs.len())
            .map(|index| self.create_client(index))
            .collect::<Result<Vec<_>>>()?;
        let voter_count = clients.len().min(MAX_VOTER_COUNT);
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        loop {
            let get_status =
                |hub: &Hub| hub.get_json("/v1/status").unwrap_or_default()["consensus"].clone();
            let statuses: Vec<Value> = clients.iter().map(get_status).collect();
            let is_settled = |status: &Value| {
                status["has_reached_bound"] == true
                    && status["is_reconfiguring"] == false
                    && status["voters"].as_array().map(Vec::len) == Some(voter_count)
            };
            let follower_count = statuses
                .iter()
                .filter(|status| status["role"] == "follower")
                .count();
            if statuses.iter().all(is_settled)
                && follower_count + 1 == voter_count
                && let Some(index) = statuses
                    .iter()
                    .position(|status| status["role"] == "leader")
            {
                return Ok(index);
            }
            ensure!(
                Instant::now() < deadline,
                "the consensus group does not settle: {}",
                Value::from(statuses)
            );
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Waits until a hub has shown several new tips of `main`.
    pub(super) fn wait_for_landings(&self, index: usize) -> Result<()> {
        let hub = self.create_client(index)?;
        let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
        let mut tips = Vec::new();
        while tips.len() <= AWAITED_TIP_COUNT {
            ensure!(
                Instant::now() < deadline,
                "landings do not reach {}",
                hub.name
            );
            tips.extend(
                hub.list_branches()
                    .map(|list| list["branches"][0]["tip"].clone()),
            );
            tips.dedup();
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

/// Runs a `weir cluster` command in the cluster's directory. As documented, it is repeated after exit status 4.
pub(super) fn run_cluster_command(cli: &Cli, arguments: &[&str]) -> Result<()> {
    cli.run_with_retries(&[&["cluster"], arguments, &["--directory", "."]].concat())
        .map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_of_a_hub_is_reserved_against_other_clusters() {
        let (port, _reservation) = reserve_port().unwrap();
        let name = SocketAddr::from_abstract_name(format!("weir-port-{port}")).unwrap();
        assert!(UnixListener::bind_addr(&name).is_err());
    }
}
