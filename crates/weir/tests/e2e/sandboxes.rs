//! Commands whose view, permissions or network differ from those of the daemon.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, Outcome, build_command, collect_field};

/// A leaf with the further working trees `first` and `second`, each with a new file of its name.
struct SharedLeaf {
    leaf: Agent,
    cluster: Cluster,
}

impl SharedLeaf {
    /// Returns `None`, and says that the test is skipped, if this user cannot mount.
    fn create() -> Option<Self> {
        let cluster = Cluster::start(2);
        let leaf = cluster.clone_agent("leaf", &[]);
        leaf.write_file(".gitignore", "/build/\n");
        leaf.commit_and_push("Start");
        for name in ["first", "second"] {
            leaf.run_json(&["worktree", "add", &format!("../{name}")]);
            leaf.write_file(format!("../{name}/{name}"), name);
        }
        let shared_leaf = SharedLeaf { leaf, cluster };
        let probe = shared_leaf.run_sandboxed("mount --bind first first", "--version");
        if probe.exit_status != Some(0) {
            eprintln!("skipped, since this user cannot mount: {}", probe.stderr);
            return None;
        }
        Some(shared_leaf)
    }

    /// Runs `weir --json ARGUMENTS` in a mount namespace that the shell command `setup` prepares.
    fn run_sandboxed(&self, setup: &str, arguments: &str) -> Outcome {
        let script = format!("{setup} && \"$0\" --json {arguments}");
        Command::new("env")
            .args(["unshare", "--map-root-user", "--mount", "sh", "-c", &script])
            .arg(env!("CARGO_BIN_EXE_weir"))
            .env_remove("WEIR_TOKEN")
            .current_dir(self.cluster.get_root())
            .run()
    }
}

#[test]
fn daemon_uses_no_file_that_is_hidden_replaced_or_read_only_for_its_caller() {
    let Some(shared) = SharedLeaf::create() else {
        return;
    };
    let root = shared.cluster.get_root();
    fs::create_dir(root.join("private")).unwrap();
    let read_only = "mount --bind first first && mount -o remount,bind,ro first";
    let masked = "mount --bind /dev/null first/first";
    for (setup, arguments) in [
        ("mount --bind second first", "-C first commit -m Add"),
        ("mount --bind second first", "-C first diff"),
        ("mount --bind second first", "-C first log"),
        (
            "mount -t tmpfs none first",
            "-C leaf worktree remove ../first -f",
        ),
        (
            "mount -t tmpfs none private",
            "-C leaf worktree add ../private/new",
        ),
        (masked, "-C first commit -m Add"),
        (masked, "-C first diff"),
        (masked, "-C leaf worktree remove ../first -f"),
        (read_only, "-C first checkout main --force"),
        (read_only, "-C leaf worktree remove ../first -f"),
        (read_only, "-C leaf worktree add ../first/new"),
    ] {
        shared
            .run_sandboxed(setup, arguments)
            .expect_error(1, "forbidden");
    }
    assert_eq!(shared.leaf.run_json(&["status"])["visible_count"], 1);
    assert_eq!(fs::read_dir(root.join("private")).unwrap().count(), 0);
    let status = shared
        .run_sandboxed(read_only, "-C first status")
        .expect_json();
    assert_eq!(collect_field(&status["changes"], "path"), ["first"]);
}

#[test]
fn sandbox_commits_its_own_tree_and_stores_its_own_file() {
    let Some(shared) = SharedLeaf::create() else {
        return;
    };
    let setup = "mount -t tmpfs none first && printf second > first/first";
    shared
        .run_sandboxed(setup, "-C second commit -m Add --branch task")
        .expect_success();
    let files = shared.leaf.run_json(&["files", "task"])["files"].take();
    assert_eq!(collect_field(&files, "path"), [".gitignore", "second"]);
    let stored = shared.run_sandboxed(setup, "-C second blob put ../first/first");
    assert_eq!(stored.expect_json()["ids"][0], files[1]["id"]);
}

#[test]
fn leaf_reaches_its_hubs_through_the_proxy_of_the_environment() {
    let cluster = Cluster::start(2);
    let config = fs::read_to_string(cluster.get_client_config()).unwrap();
    let config_path = cluster.get_root().join("remote.toml");
    fs::write(&config_path, config.replace("127.0.0.1:", "hub.invalid:")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_url = format!("http://user:secret@{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in listener.incoming() {
            std::thread::spawn(|| serve_tunnel(&client?));
        }
    });
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");

    let remote = Agent::new(cluster.get_root().join("remote"), "remote");
    build_command(["clone", "--no-daemon"])
        .args([&config_path, &remote.directory])
        .envs([("HTTPS_PROXY", proxy_url.as_str()), ("NO_PROXY", "")])
        .run()
        .expect_success();
    assert_eq!(remote.read_file("file"), "content");
}

/// Forwards a CONNECT request with the right credentials to the same port on loopback.
fn serve_tunnel(mut client: &TcpStream) -> std::io::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let header: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
    if !header
        .iter()
        .any(|line| line.ends_with("Basic dXNlcjpzZWNyZXQ="))
    {
        return client.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n");
    }
    let port = header[0].split([':', ' ']).nth(2).unwrap();
    let hub = TcpStream::connect(format!("127.0.0.1:{port}"))?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    std::thread::scope(|scope| {
        scope.spawn(|| std::io::copy(&mut &hub, &mut &*client));
        let _ = std::io::copy(&mut &*client, &mut &hub);
        hub.shutdown(Shutdown::Both)
    })
}
