//! Commands whose view, permissions or network differ from those of the daemon.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::CommandExt as _;
use std::process::Command;

use crate::support::{
    Agent, Cluster, CommandExt, Outcome, build_command, collect_field, report_skip, wait_until,
};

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
            report_skip(&format!("this user cannot mount: {}", probe.stderr));
            return None;
        }
        Some(shared_leaf)
    }

    /// Runs `weir --json ARGUMENTS` in a mount namespace that the shell command `setup` prepares.
    fn run_sandboxed(&self, setup: &str, arguments: &str) -> Outcome {
        self.run_in_namespace(Command::new("env"), setup, arguments)
    }

    fn run_in_namespace(&self, mut env_command: Command, setup: &str, arguments: &str) -> Outcome {
        let script = format!("{setup} && \"$0\" --json {arguments}");
        env_command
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
        (masked, "-C first commit -m Add first"),
        (masked, "-C first commit -m Add --allow first"),
        (masked, "-C leaf worktree remove ../first -f"),
        (read_only, "-C first checkout main --force"),
        (read_only, "-C leaf worktree remove ../first -f"),
        (read_only, "-C leaf worktree add ../first/new"),
    ] {
        shared
            .run_sandboxed(setup, arguments)
            .expect_error(1, "forbidden");
    }
    // The masked file is untracked, so a command that does not name it leaves it out.
    (shared.run_sandboxed(masked, "-C first commit -m Add")).expect_error(1, "nothing_to_commit");
    let diff = shared
        .run_sandboxed(masked, "-C first diff")
        .expect_success();
    assert!(!diff.contains("first"), "{diff}");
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
fn queries_work_on_a_read_only_leaf_whose_daemon_was_killed() {
    let Some(shared) = SharedLeaf::create() else {
        return;
    };
    shared.leaf.write_file("leaf", "committed");
    shared
        .leaf
        .run_json(&["commit", "-m", "Last", "--branch", "task"]);
    shared.leaf.write_file("leaf", "leaf");
    shared.leaf.kill_daemon();
    let setup = "mount --bind leaf leaf && mount -o remount,bind,ro leaf";
    for tree in ["leaf", "first"] {
        let run = |arguments| shared.run_sandboxed(setup, &format!("-C {tree} {arguments}"));
        assert_eq!(
            collect_field(&run("status").expect_json()["changes"], "path"),
            [tree]
        );
        assert!(run("diff").expect_success().contains(&format!("+{tree}")));
        assert_eq!(
            run("log task").expect_json()["manifests"][0]["message"],
            "Last"
        );
        assert_eq!(run("cat task leaf").expect_json()["content"], "committed");
        for arguments in ["commit -m Lost", "checkout task", "pull", "daemon run"] {
            run(arguments).expect_error(1, "io");
        }
    }
}

/// Runs `weir --json ARGUMENTS` under a seccomp filter that fails each socket call with `EPERM`.
fn run_without_sockets(agent: &Agent, arguments: &[&str]) -> Outcome {
    deny_sockets(agent.build_command(&["--json"]))
        .args(arguments)
        .run()
}

fn deny_sockets(mut command: Command) -> Command {
    let build_instruction = |code: u32, jf, k| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf,
        k,
    };
    let mut filter = vec![build_instruction(
        libc::BPF_LD | libc::BPF_W | libc::BPF_ABS,
        0,
        0,
    )];
    for call in [
        libc::SYS_connect,
        libc::SYS_bind,
        libc::SYS_sendto,
        libc::SYS_getsockopt,
        libc::SYS_setsockopt,
    ] {
        filter.push(build_instruction(
            libc::BPF_JMP | libc::BPF_JEQ,
            1,
            call as u32,
        ));
        filter.push(build_instruction(
            libc::BPF_RET,
            0,
            libc::SECCOMP_RET_ERRNO | libc::EPERM as u32,
        ));
    }
    filter.push(build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
    // SAFETY: between fork and exec, the closure makes two system calls and allocates nothing.
    unsafe {
        command.pre_exec(move || {
            let program = libc::sock_fprog {
                len: filter.len() as u16,
                filter: filter.as_mut_ptr(),
            };
            if libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0
                || libc::prctl(
                    libc::PR_SET_SECCOMP,
                    libc::SECCOMP_MODE_FILTER,
                    &raw const program,
                ) != 0
            {
                return Err(std::io::Error::last_os_error());
            }
            Ok(())
        });
    }
    command
}

#[test]
fn commands_reach_the_daemon_where_seccomp_denies_sockets() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let content = "more than a pipe holds\n".repeat(20_000);
    agent.write_file("file", &content);
    let commit = run_without_sockets(&agent, &["commit", "-m", "Add", "--push"]).expect_json();
    assert_eq!(commit["landed"], true);
    let blob_id = agent.run_json(&["files", "main"])["files"][0]["id"].take();
    let read_file =
        || run_without_sockets(&agent, &["cat", "main", "file"]).expect_json()["content"].take();
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                assert_eq!(read_file(), content);
                assert_eq!(
                    run_without_sockets(&agent, &["blob", "put", "file"]).expect_json()["ids"][0],
                    blob_id
                );
            });
        }
    });
    wait_until("no FIFO is left to block a search of the tree", || {
        Command::new("find")
            .arg(&agent.directory)
            .args(["-type", "p"])
            .run()
            .get_text()
            .is_empty()
    });
    agent.kill_daemon();
    assert_eq!(read_file(), content);
}

#[test]
fn sandbox_without_sockets_writes_nothing_through_a_read_only_leaf() {
    let Some(shared) = SharedLeaf::create() else {
        return;
    };
    let setup = "mount --bind leaf leaf && mount -o remount,bind,ro leaf";
    let run =
        |arguments| shared.run_in_namespace(deny_sockets(Command::new("env")), setup, arguments);
    for arguments in [
        "-C leaf blob put .gitignore",
        "-C leaf tag v1",
        "-C leaf push",
        "-C first commit -m Add --push",
    ] {
        run(arguments).expect_error(1, "forbidden");
    }
    assert_eq!(run("-C first status").expect_json()["visible_count"], 1);
}

#[test]
fn sandbox_without_sockets_may_have_a_large_mount_table() {
    let Some(shared) = SharedLeaf::create() else {
        return;
    };
    // Each recursive bind doubles the mounts, to 512 with a path of 3,000 bytes.
    let setup = "path=$(printf '%0249d/' $(seq 12)) && mkdir -p $path && mount -t tmpfs none $path
        for index in $(seq 9); do mkdir $path$index; mount --rbind $path $path$index; done
        test $(wc -c < /proc/self/mountinfo) -gt 1500000";
    let command = deny_sockets(Command::new("env"));
    (shared.run_in_namespace(command, setup, "-C first commit -m Add")).expect_success();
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
