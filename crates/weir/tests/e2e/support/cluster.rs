//! A loopback cluster.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::process::{Flock, FlockType, fcntl_getlk};
use serde_json::Value;
use tempfile::TempDir;
use weir_admin::reserve_port;

use super::{Agent, CommandExt, Outcome, Signal};
use super::{
    build_command, get_string, is_process_in, is_process_running, send_signal, wait_until,
};

/// One hub, as `cluster status` describes it.
#[derive(Clone, Debug)]
pub struct Hub {
    pub name: String,
    /// `None` while the hub is stopped.
    pub pid: Option<u32>,
    pub api_url: String,
    pub data_directory: PathBuf,
}

impl Hub {
    fn parse_port(&self) -> Option<u16> {
        self.api_url.rsplit_once(':')?.1.parse().ok()
    }
}

/// Hubs started by `weir cluster up` in a temporary directory, which also holds the agents.
pub struct Cluster {
    temporary_directory: TempDir,
    hubs: Mutex<Vec<Hub>>,
    /// Keeps the clusters of concurrent tests from taking the port of a stopped hub.
    port_reservations: Mutex<Vec<std::os::unix::net::UnixListener>>,
}

impl Cluster {
    /// Starts `hub_count` hubs, named `hub-1` and so on, and returns when they serve.
    pub fn start(hub_count: usize) -> Self {
        let cluster = Cluster {
            temporary_directory: TempDir::new().unwrap(),
            hubs: Mutex::default(),
            port_reservations: Mutex::default(),
        };
        cluster
            .run_cluster_command(&["up", "--hubs", &hub_count.to_string()])
            .expect_success();
        cluster
    }

    /// Returns the temporary directory, where a test may create its own files.
    pub fn get_root(&self) -> &Path {
        self.temporary_directory.path()
    }

    /// Returns the value of `--directory`.
    pub fn get_directory(&self) -> PathBuf {
        self.get_root().join("cluster")
    }

    /// Returns the path of `client.toml`.
    pub fn get_client_config(&self) -> PathBuf {
        self.get_directory().join("client.toml")
    }

    /// Returns the string `key` of `client.toml`, such as `token` or `ca_certificate`.
    pub fn read_client_setting(&self, key: &str) -> String {
        let table: toml::Table = std::fs::read_to_string(self.get_client_config())
            .unwrap()
            .parse()
            .unwrap();
        table[key].as_str().unwrap().to_owned()
    }

    /// Runs `weir --json cluster ARGUMENTS --directory DIR`, and records the hubs' new process ids.
    pub fn run_cluster_command(&self, arguments: &[&str]) -> Outcome {
        let run = |arguments: &[&str]| {
            build_command(["--json", "cluster"])
                .args(arguments)
                .arg("--directory")
                .arg(self.get_directory())
                .run()
        };
        let outcome = run(arguments);
        if let Some(hubs) = run(&["status"]).parse_json()["hubs"].as_array() {
            let hubs = Vec::from_iter(hubs.iter().map(parse_hub));
            // The reservation of a port that this cluster already has fails.
            let reservations = hubs
                .iter()
                .filter_map(|hub| reserve_port(hub.parse_port()?).ok());
            self.port_reservations.lock().extend(reservations);
            *self.hubs.lock() = hubs;
        }
        outcome
    }

    /// Starts the stopped hubs and returns when all serve.
    pub fn restart(&self) {
        self.run_cluster_command(&["up"]).expect_success();
    }

    /// Stops every hub cleanly.
    pub fn stop(&self) {
        self.run_cluster_command(&["down"]).expect_success();
    }

    /// Creates the token `name` with `token_options`, and a clone of that name which uses it.
    #[track_caller]
    pub fn clone_with_token(&self, name: &str, token_options: &[&str]) -> Agent {
        let config_path = self.get_directory().join(format!("{name}.toml"));
        build_command(["token", "create", name, "--directory"])
            .arg(self.get_directory())
            .args(token_options)
            .arg("--output")
            .arg(&config_path)
            .run()
            .expect_success();
        let agent = Agent::new(self.get_root().join(name), "same-author");
        build_command(["clone"])
            .args([&config_path, &agent.directory])
            .run()
            .expect_success();
        agent
    }

    /// Runs `weir --json ARGUMENTS --directory DIR`.
    pub fn run_admin_command(&self, arguments: &[&str]) -> Outcome {
        build_command(["--json"])
            .args(arguments)
            .arg("--directory")
            .arg(self.get_directory())
            .run()
    }

    /// Returns the hub named `name`.
    pub fn get_hub(&self, name: &str) -> Hub {
        self.hubs
            .lock()
            .iter()
            .find(|hub| hub.name == name)
            .expect("the hub exists")
            .clone()
    }

    /// Sends `signal`, such as `STOP` or `CONT`, to the hub named `name`.
    pub fn signal_hub(&self, name: &str, signal: Signal) {
        send_signal(self.get_hub(name).pid.expect("the hub is running"), signal);
    }

    /// Kills the hub named `name` with SIGKILL and returns when it has exited.
    pub fn kill_hub(&self, name: &str) {
        let pid = self
            .hubs
            .lock()
            .iter_mut()
            .find(|hub| hub.name == name)
            .and_then(|hub| hub.pid.take());
        let pid = pid.expect("the hub is running");
        send_signal(pid, Signal::KILL);
        // A listing of `/proc` can miss a thread while others exit, and `cluster up` goes by this lock.
        let pid_file =
            std::fs::File::open(self.get_directory().join(format!("{name}.pid"))).unwrap();
        let is_locked = || {
            fcntl_getlk(&pid_file, &Flock::from(FlockType::WriteLock))
                .unwrap()
                .is_some()
        };
        wait_until("the hub has exited", || {
            !is_process_running(pid) && !is_locked()
        });
    }

    /// Runs `weir clone` with the extra `options` into the directory `name`, which is also the author.
    #[track_caller]
    pub fn clone_agent(&self, name: &str, options: &[&str]) -> Agent {
        let agent = Agent::new(self.get_root().join(name), name);
        let mut command = build_command(["--json", "clone"]);
        command
            .arg(self.get_client_config())
            .arg(&agent.directory)
            .args(options)
            .run()
            .expect_success();
        agent
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // `cluster status` omits a hub that the directory no longer lists, but it still locks its file.
        let read_lock_owner = |path: PathBuf| {
            let file = std::fs::File::open(path).ok()?;
            let lock = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).ok()??;
            Some(lock.pid?.as_raw_pid() as u32)
        };
        let entries = std::fs::read_dir(self.get_directory()).into_iter();
        let mut pids: Vec<u32> = entries
            .flatten()
            .filter_map(|entry| Some(entry.ok()?.path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == "pid"))
            .filter_map(read_lock_owner)
            .chain(self.hubs.get_mut().iter().filter_map(|hub| hub.pid))
            .collect();
        pids.sort_unstable();
        pids.dedup();
        pids.retain(|pid| is_process_in(*pid, self.get_root()));
        pids.iter().for_each(|pid| send_signal(*pid, Signal::KILL));
        wait_until("the hubs have exited", || {
            !pids.iter().any(|pid| is_process_running(*pid))
        });
    }
}

fn parse_hub(hub: &Value) -> Hub {
    Hub {
        name: get_string(hub, "name"),
        pid: hub["pid"].as_u64().map(|pid| pid as u32),
        api_url: get_string(hub, "api_url"),
        data_directory: get_string(hub, "data_directory").into(),
    }
}

#[test]
fn dropping_a_cluster_stops_a_hub_that_its_status_omits() {
    let cluster = Cluster::start(2);
    let pid = cluster.hubs.lock().pop().unwrap().pid.unwrap();
    drop(cluster);
    let is_running = is_process_running(pid);
    if is_running {
        send_signal(pid, Signal::KILL);
    }
    assert!(!is_running);
}

#[test]
fn the_port_of_a_killed_hub_stays_reserved() {
    let cluster = Cluster::start(2);
    cluster.kill_hub("hub-1");
    let port = cluster.hubs.lock()[0].parse_port().unwrap();
    let address = &cluster.load_client_config().hubs[0].address;
    assert_eq!(*address, format!("127.0.0.1:{port}"));
    assert!(reserve_port(port).is_err());
}
