//! Transfers on a link so slow that one frame takes longer than the default timeout.

use std::path::PathBuf;

use super::SCOPE;
use crate::support::hubs::generate_bytes;
use crate::support::proxy::Proxy;
use crate::support::{Agent, Cluster, CommandExt, build_command};

/// The 900 kB of [`write_files`] take 36 s.
const BYTES_PER_SECOND: u64 = 25_000;

fn write_files(agent: &Agent) {
    for name in (0..45).map(|index| index.to_string()) {
        agent.write_file(&name, generate_bytes(&name, 20_000));
    }
}

/// Returns a slow proxy to each hub, and the path of a configuration that names them.
fn start_proxies(cluster: &Cluster) -> (Vec<Proxy>, PathBuf) {
    let mut config = cluster.load_client_config();
    let mut proxies = Vec::new();
    for hub in &mut config.hubs {
        let proxy = Proxy::start(&hub.address);
        proxy.set_rate(BYTES_PER_SECOND);
        hub.address.clone_from(&proxy.address);
        proxies.push(proxy);
    }
    let config_path = cluster.get_root().join("slow.toml");
    config.save(&config_path).unwrap();
    (proxies, config_path)
}

#[test]
fn clones_outlast_the_default_timeout_while_one_frame_arrives() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    write_files(&writer);
    writer.commit_and_push("Start");
    let (_proxies, config_path) = start_proxies(&cluster);
    std::thread::scope(|scope| {
        for (name, options) in [("full", &[][..]), ("scoped", &SCOPE)] {
            let mut command = build_command(["clone", "--no-daemon"]);
            command.args(options).arg(&config_path);
            command.arg(cluster.get_root().join(name));
            scope.spawn(move || command.run().expect_success());
        }
    });
}

#[test]
fn push_outlasts_the_default_timeout_while_one_frame_is_sent() {
    let cluster = Cluster::start(2);
    let (_proxies, config_path) = start_proxies(&cluster);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    build_command(["clone", "--no-daemon"])
        .args([&config_path, &agent.directory])
        .run()
        .expect_success();
    write_files(&agent);
    agent.commit_and_push("Start");
}
