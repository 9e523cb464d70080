//! A leaf with a read-only token, and bubblewrap sandboxes for its trees.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::{
    Agent, Cluster, CommandExt, Outcome, can_mount_trees, get_string, report_skip,
};

/// Where each sandbox sees its tree.
pub const WORKSPACE: &str = "/workspace";

/// Returns false, and says that the test is skipped, if this machine lacks what a sandbox's tree or its tests need.
pub fn can_run_sandboxes() -> bool {
    let run_tool = |name| Command::new(name).arg("--version").output().map(drop);
    let result = weir_os::confinement::check_confinement_is_supported()
        .and_then(|()| ["bwrap", "jq"].into_iter().try_for_each(run_tool));
    if let Err(error) = &result {
        report_skip(&format!("it needs Landlock, bwrap and jq: {error}"));
    }
    result.is_ok() && can_mount_trees()
}

/// A machine of a fleet. Dropping it removes its trees.
pub struct Host {
    pub leaf: Agent,
    /// A leaf of another machine, which has committed `README` and `src/main.c`.
    pub remote: Agent,
    pub cluster: Cluster,
}

impl Host {
    /// Returns `None` unless [`can_run_sandboxes`].
    pub fn start() -> Option<Self> {
        Self::start_with(&[])
    }

    pub fn start_with(clone_options: &[&str]) -> Option<Self> {
        if !can_run_sandboxes() {
            return None;
        }
        let cluster = Cluster::start(2);
        fs::set_permissions(cluster.get_root(), fs::Permissions::from_mode(0o755)).unwrap();
        let remote = cluster.clone_agent("remote", &[]);
        remote.write_file("README", "one\n");
        remote.write_file("src/main.c", "int main;\n");
        remote.commit_and_push("Start");
        let config_path = cluster.get_directory().join("leaf.toml");
        let config_path = config_path.to_str().unwrap();
        let arguments = [
            "token",
            "create",
            "leaf",
            "--read-only",
            "--output",
            config_path,
        ];
        cluster.run_admin_command(&arguments).expect_success();
        let leaf = Agent::new(cluster.get_root().join("leaf"), "host");
        let mut command = crate::support::build_command(["clone", config_path]);
        (command.arg(&leaf.directory).args(clone_options).run()).expect_success();
        Some(Self {
            leaf,
            remote,
            cluster,
        })
    }

    /// Creates the token `name`, and returns the path of a file with its secret.
    pub fn create_token(&self, name: &str, options: &[&str]) -> String {
        let arguments = [&["token", "create", name], options].concat();
        let document = self.cluster.run_admin_command(&arguments).expect_json();
        let path = self.cluster.get_directory().join(format!("{name}.token"));
        fs::write(&path, get_string(&document, "token") + "\n").unwrap();
        path.to_str().unwrap().to_owned()
    }

    pub fn revoke_token(&self, name: &str) {
        (self.cluster.run_admin_command(&["token", "revoke", name])).expect_success();
    }

    /// Adds the tree `name`, with a new token of that name.
    #[track_caller]
    pub fn add_sandbox(&self, name: &str) -> Sandbox {
        self.add_sandbox_with(name, &[], None)
    }

    #[track_caller]
    pub fn add_sandbox_with(
        &self,
        name: &str,
        token_options: &[&str],
        owner: Option<u32>,
    ) -> Sandbox {
        let token_path = self.create_token(name, token_options);
        let directory = self.cluster.get_root().join("trees").join(name);
        let mut command = self.leaf.build_command(&["worktree", "add", "--mount"]);
        command.arg(&directory).args(["--token-file", &token_path]);
        command.args(owner.map(|uid| format!("--owner={uid}")));
        command.run().expect_success();
        Sandbox {
            directory,
            uid: owner,
            mounts: Vec::new(),
        }
    }

    pub fn remove_sandbox(&self, sandbox: &Sandbox, options: &[&str]) -> Outcome {
        let directory = sandbox.directory.to_str().unwrap();
        (self.leaf).try_json(&[&["worktree", "remove", directory], options].concat())
    }

    /// Returns the name of the token that pushed `id`, as another machine sees it.
    #[track_caller]
    pub fn find_pusher(&self, id: &str) -> String {
        self.remote.run_json(&["wait", id]);
        let log = self.remote.run_json(&["log", id, "--limit", "1"]);
        get_string(&log["manifests"][0], "pushed_by")
    }

    /// Returns the root of the daemon's view of each tree.
    pub fn list_private_roots(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.leaf.directory.join(".weir/sandboxes")).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(
            paths
                .filter(|path| path.is_dir())
                .map(|path| path.join("tree")),
        )
    }

    pub fn count_stored_tokens(&self) -> usize {
        let directory = self.leaf.directory.join(".weir/identities/.git");
        fs::read_dir(directory).unwrap().count()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.leaf.run(&["daemon", "start"]);
        let list: Value = self.leaf.try_json(&["worktree", "list"]).parse_json();
        for tree in list["worktrees"].as_array().into_iter().flatten().skip(1) {
            let directory = tree["directory"].as_str().unwrap();
            (self.leaf).run(&["worktree", "remove", "--force", "--timeout=0.1", directory]);
        }
    }
}

/// Runs commands that see only the system's programs and one tree, with no capability, token or network.
#[derive(Clone)]
pub struct Sandbox {
    /// Where the host sees the tree.
    pub directory: PathBuf,
    /// The user on the host, or else this process's.
    pub uid: Option<u32>,
    /// Further arguments of `bwrap`.
    pub mounts: Vec<&'static str>,
}

impl Sandbox {
    /// Builds the command that runs the shell command `script` in the tree.
    pub fn build_command(&self, script: &str) -> Command {
        let mut command = Command::new("bwrap");
        command.args([
            "--unshare-net",
            "--unshare-pid",
            "--unshare-ipc",
            "--die-with-parent",
            "--clearenv",
            "--cap-drop",
            "ALL",
        ]);
        // Only root may be able to reach the program, so another user's sandbox changes its ids last.
        match self.uid {
            Some(_) => command.args(["--cap-add", "CAP_SETUID", "--cap-add", "CAP_SETGID"]),
            None => command.args(["--unshare-user", "--uid", "4000", "--gid", "4000"]),
        };
        for path in ["/usr", "/bin", "/lib", "/lib64"] {
            command.args(["--ro-bind-try", path, path]);
        }
        command.args([
            "--proc", "/proc", "--dev", "/dev", "--perms", "1777", "--tmpfs", "/tmp",
        ]);
        command.args(["--perms", "0755", "--dir", "/opt"]);
        command.args(["--ro-bind", env!("CARGO_BIN_EXE_weir"), "/opt/weir"]);
        command
            .arg("--bind")
            .args([&*self.directory, Path::new(WORKSPACE)]);
        command.args(&self.mounts).args(["--chdir", WORKSPACE]);
        for (name, value) in [
            ("PATH", "/opt:/usr/bin:/bin"),
            ("HOME", "/tmp"),
            ("USER", "agent"),
        ] {
            command.args(["--setenv", name, value]);
        }
        if let Some(uid) = self.uid.map(|uid| uid.to_string()) {
            command.args([
                "setpriv",
                "--reuid",
                &uid,
                "--regid",
                &uid,
                "--clear-groups",
            ]);
        }
        command.args(["sh", "-ec", script]).stdin(Stdio::null());
        command
    }

    /// Runs `script`, which must succeed, and returns its output.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        self.build_command(script).run().expect_success()
    }

    /// Runs `weir --json ARGUMENTS`, which may fail.
    pub fn try_json(&self, arguments: &str) -> Outcome {
        self.build_command(&format!("weir --json {arguments}"))
            .run()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        self.try_json(arguments).expect_json()
    }

    /// Writes `content` to `path`, commits it with `options`, and returns the id.
    #[track_caller]
    pub fn commit_file(&self, path: &str, content: &str, options: &str) -> String {
        let script = format!("echo {content} > {path}; weir --json commit -m {path} {options}");
        get_string(&self.build_command(&script).run().expect_json(), "id")
    }

    /// Returns the tree as a client on the host uses it.
    pub fn to_agent(&self) -> Agent {
        Agent::new(self.directory.clone(), "agent")
    }
}
