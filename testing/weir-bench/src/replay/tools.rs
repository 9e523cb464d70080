//! The steps of a handoff with stock git and with weir, each through its command line.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::history::{History, read_object_format};
use crate::process::{LocalCluster, Weir, build_git_command, get_text, read_output};

const GIT_CONFIG: &str = include_str!("../working_loop/gitconfig");
/// weir converts no content, so git must not either.
const GIT_ATTRIBUTES: &str = "* -text -eol -filter -ident -working-tree-encoding\n";
const SERVER_START_TIMEOUT: Duration = Duration::from_secs(30);

/// A server, a sender with a store of its own, and a machine of receivers.
pub(super) trait Tool {
    fn get_directory(&self) -> &Path;
    /// Checks out `main` for the sender and for each receiver, and runs `git status` there.
    fn create_trees(&self, receiver_count: usize) -> Result<()>;
    /// Gives the `main` of `history` to the server, and to the receivers' stores as a background fetch would.
    fn publish_main(&self, history: &History) -> Result<()>;
    /// Checks out `main` in the sender's tree, as the new `branch`.
    fn start_task(&self, branch: &str) -> Result<()>;
    /// Commits every change in the sender's tree, which are those of `edited_paths`. Returns the commit's id.
    fn commit_and_push(&self, branch: &str, edited_paths: &[String]) -> Result<String>;
    fn check_out_commit(&self, root: &Path, branch: &str, id: &str) -> Result<()>;

    fn get_sender_root(&self) -> PathBuf {
        self.get_directory().join("sender")
    }

    /// Returns the directory that has the receivers' trees and stores.
    fn get_machine_directory(&self) -> PathBuf {
        self.get_directory().join("machine")
    }

    fn get_receiver_root(&self, index: usize) -> PathBuf {
        self.get_machine_directory().join(format!("agent-{index}"))
    }
}

pub(super) fn run_git(directory: &Path, arguments: &[&str]) -> Result<Vec<u8>> {
    let mut command = build_git_command(directory);
    for role in ["AUTHOR", "COMMITTER"] {
        command.env(format!("GIT_{role}_NAME"), "Benchmark");
        command.env(format!("GIT_{role}_EMAIL"), "benchmark@example.invalid");
    }
    read_output(command.args(arguments))
}

/// Returns git's output without its last newline.
pub(super) fn read_git_line(directory: &Path, arguments: &[&str]) -> Result<String> {
    let output = String::from_utf8(run_git(directory, arguments)?)?;
    Ok(output.trim_end().to_owned())
}

/// One `git daemon`, without TLS or replication. The receivers are worktrees of one repository.
pub(super) struct GitTool {
    directory: PathBuf,
    url: String,
    object_format: String,
}

impl GitTool {
    /// The supervisor ends the server.
    pub(super) fn start_server(directory: &Path, history: &History) -> Result<Self> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let tool = Self {
            directory: directory.to_owned(),
            url: format!("git://{address}/server.git"),
            object_format: read_object_format(&history.directory)?,
        };
        let server = directory.join("server.git");
        tool.create_repository(&server, true)?;
        build_git_command(directory)
            .args(["daemon", "--export-all", "--enable=receive-pack"])
            .args([
                "--listen=127.0.0.1",
                "--base-path=.",
                "--log-destination=none",
            ])
            .arg(format!("--port={}", address.port()))
            .stdout(Stdio::null())
            .spawn()?;
        let deadline = Instant::now() + SERVER_START_TIMEOUT;
        while TcpStream::connect(address).is_err() {
            ensure!(
                Instant::now() < deadline,
                "git daemon does not listen at {address}"
            );
            std::thread::sleep(Duration::from_millis(10));
        }
        run_git(&history.directory, &["push", &tool.url, "main"])?;
        run_git(&server, &["repack", "-adb"])?;
        Ok(tool)
    }

    fn create_repository(&self, root: &Path, is_bare: bool) -> Result<()> {
        fs::create_dir_all(root)?;
        let format = format!("--object-format={}", self.object_format);
        let mut arguments = vec!["-c", "init.defaultRefFormat=reftable", "init", &format];
        arguments.extend(is_bare.then_some("--bare"));
        run_git(root, &arguments)?;
        let git_directory = root.join(if is_bare { "" } else { ".git" });
        let version = read_git_line(root, &["version", "--build-options"])?;
        // With a limit of 1, a fetch or a push stores one pack, and syncs one file.
        let config = format!(
            "{}{GIT_CONFIG}[checkout]\nworkers = {}\n[transfer]\nunpackLimit = 1\n[core]\nfsmonitor = {}\n",
            fs::read_to_string(git_directory.join("config"))?,
            std::thread::available_parallelism()?,
            version.contains("fsmonitor--daemon"),
        );
        fs::write(git_directory.join("config"), config)?;
        fs::create_dir_all(git_directory.join("info"))?;
        fs::write(git_directory.join("info/attributes"), GIT_ATTRIBUTES)?;
        Ok(())
    }

    fn get_shared_repository(&self) -> PathBuf {
        self.get_machine_directory().join("objects.git")
    }

    fn fetch_branch(&self, root: &Path, branch: &str) -> Result<()> {
        let refspec = format!("refs/heads/{branch}:refs/remotes/origin/{branch}");
        let arguments = [
            "fetch",
            "-q",
            "--no-tags",
            "--no-auto-maintenance",
            "--no-recurse-submodules",
            &self.url,
            &refspec,
        ];
        run_git(root, &arguments).map(drop)
    }
}

impl Tool for GitTool {
    fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn create_trees(&self, receiver_count: usize) -> Result<()> {
        self.create_repository(&self.get_sender_root(), false)?;
        let repository = self.get_shared_repository();
        self.create_repository(&repository, true)?;
        self.fetch_branch(&repository, "main")?;
        for index in 0..receiver_count {
            let root = self.get_receiver_root(index);
            let path = root.to_string_lossy();
            run_git(
                &repository,
                &["worktree", "add", "--detach", &path, "origin/main"],
            )?;
            run_git(&root, &["status"])?;
        }
        Ok(())
    }

    fn publish_main(&self, history: &History) -> Result<()> {
        run_git(&history.directory, &["push", &self.url, "main"])?;
        let repository = self.get_shared_repository();
        self.fetch_branch(&repository, "main")?;
        self.fetch_branch(&self.get_sender_root(), "main")?;
        // Background maintenance keeps the number of packs small.
        for root in [
            repository,
            self.get_sender_root(),
            self.directory.join("server.git"),
        ] {
            run_git(
                &root,
                &["repack", "-d", "--geometric=2", "--no-write-bitmap-index"],
            )?;
        }
        Ok(())
    }

    fn start_task(&self, branch: &str) -> Result<()> {
        let arguments = ["checkout", "--force", "-b", branch, "origin/main"];
        run_git(&self.get_sender_root(), &arguments).map(drop)
    }

    fn commit_and_push(&self, branch: &str, _: &[String]) -> Result<String> {
        let root = self.get_sender_root();
        run_git(&root, &["add", "--all"])?;
        run_git(&root, &["commit", "-q", "-m", branch])?;
        run_git(&root, &["push", "-q", &self.url, branch])?;
        // The receiver needs only the branch, which saves git one process.
        Ok(format!("origin/{branch}"))
    }

    fn check_out_commit(&self, root: &Path, branch: &str, id: &str) -> Result<()> {
        self.fetch_branch(root, branch)?;
        run_git(root, &["checkout", "-q", "-b", branch, id]).map(drop)
    }
}

/// Three hubs, with TLS. The sender is on the first, and the receivers are on the others.
pub(super) struct WeirTool {
    directory: PathBuf,
    weir: Weir,
    cluster: LocalCluster,
    is_shared: bool,
}

impl WeirTool {
    pub(super) fn start_server(
        directory: &Path,
        history: &History,
        is_shared: bool,
    ) -> Result<Self> {
        let weir = Weir::find()?;
        let tool = Self {
            directory: directory.to_owned(),
            cluster: LocalCluster::start(&weir, &directory.join("cluster"), 3)?,
            weir,
            is_shared,
        };
        tool.clone_leaf(&directory.join("importer"), &["--no-checkout", "--no-git"])?;
        tool.import_main(history)?;
        Ok(tool)
    }

    pub(super) fn unmount_trees(&self, receiver_count: usize) -> Result<()> {
        for index in (0..receiver_count).filter(|_| self.is_shared) {
            self.run_weir(&self.get_receiver_root(index), &["worktree", "unmount"])?;
        }
        Ok(())
    }

    fn run_weir(&self, root: &Path, arguments: &[&str]) -> Result<serde_json::Value> {
        self.weir
            .run(root, &[arguments, &["--timeout", "600"]].concat())
    }

    fn clone_leaf(&self, root: &Path, options: &[&str]) -> Result<()> {
        let config = self.cluster.get_client_config();
        let arguments = ["clone", &config.to_string_lossy(), &root.to_string_lossy()];
        self.run_weir(&self.directory, &[&arguments, options].concat())
            .map(drop)
    }

    fn clone_scoped_leaf(&self, root: &Path, hub: &str, option: Option<&str>) -> Result<()> {
        let mut options = vec!["--branch", "main", "--depth", "1", "--hub", hub];
        options.extend(option);
        self.clone_leaf(root, &options)
    }

    fn import_main(&self, history: &History) -> Result<()> {
        let source = history.directory.to_string_lossy();
        let arguments = ["git", "import", &source, "--push", "--allow-lfs-pointers"];
        self.run_weir(&self.directory.join("importer"), &arguments)
            .map(drop)
    }
}

impl Tool for WeirTool {
    fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn create_trees(&self, receiver_count: usize) -> Result<()> {
        let mount_option = self.is_shared.then_some("--mount");
        self.clone_scoped_leaf(&self.get_sender_root(), "hub-1", mount_option)?;
        fs::create_dir(self.get_machine_directory())?;
        let leaf_root = self.get_machine_directory().join("leaf");
        if self.is_shared {
            self.clone_scoped_leaf(&leaf_root, "hub-2", Some("--no-checkout"))?;
        }
        for index in 0..receiver_count {
            let root = self.get_receiver_root(index);
            if self.is_shared {
                let arguments = ["worktree", "add", "--mount", &root.to_string_lossy()];
                self.run_weir(&leaf_root, &arguments)?;
            } else {
                self.clone_scoped_leaf(&root, ["hub-2", "hub-3"][index % 2], None)?;
            }
            run_git(&root, &["status"])?;
        }
        Ok(())
    }

    fn publish_main(&self, history: &History) -> Result<()> {
        self.import_main(history)
    }

    fn start_task(&self, branch: &str) -> Result<()> {
        let root = self.get_sender_root();
        self.run_weir(&root, &["pull"])?;
        self.run_weir(
            &root,
            &["checkout", "main", "--force", "--new-branch", branch],
        )
        .map(drop)
    }

    fn commit_and_push(&self, branch: &str, edited_paths: &[String]) -> Result<String> {
        let root = self.get_sender_root();
        let arguments = ["commit", "--push", "-m", branch];
        // A history may have files that weir takes for credentials. The refused attempt counts in the time.
        let result = self.run_weir(&root, &arguments).or_else(|_| {
            let options = edited_paths.iter().flat_map(|path| ["--allow", path]);
            self.run_weir(&root, &Vec::from_iter(arguments.into_iter().chain(options)))
        })?;
        Ok(get_text(&result, "id")?.to_owned())
    }

    fn check_out_commit(&self, root: &Path, _: &str, id: &str) -> Result<()> {
        self.run_weir(root, &["checkout", id]).map(drop)
    }
}
