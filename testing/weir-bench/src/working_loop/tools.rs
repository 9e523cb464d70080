//! The same steps in weir and in git. Each has a server, and the working trees of a writer and a reader.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::process::{LocalCluster, Weir, get_text};
use anyhow::{Context, Result, ensure};

/// Long enough for the first push of 600,000 files on a busy machine.
const TIMEOUT_SECONDS: &str = "600";

pub(super) trait Tool: Sync {
    fn name(&self) -> &'static str;
    /// Creates an empty working tree.
    fn initialize(&self, root: &Path) -> Result<()>;
    /// Returns the number of changed paths.
    fn count_changes(&self, root: &Path) -> Result<usize>;
    /// Commits `paths`, or every change if there are none.
    fn commit(&self, root: &Path, paths: &[String]) -> Result<()>;
    /// Sends the checked-out commit to the server, and returns its id.
    fn push(&self, root: &Path) -> Result<String>;
    /// Does what an administrator would after the first push.
    fn optimize_server(&self) -> Result<()>;
    fn clone_repository(&self, root: &Path, options: &[&str]) -> Result<()>;
    fn pull(&self, root: &Path) -> Result<()>;
    fn check_out(&self, root: &Path, id: &str) -> Result<()>;
    fn merge(&self, root: &Path, id: &str) -> Result<()>;
    /// Ends the processes of a working tree. Commands still work afterwards.
    fn stop_daemon(&self, root: &Path) -> Result<()>;
}

pub(super) struct WeirTool {
    weir: Weir,
    cluster: LocalCluster,
}

impl WeirTool {
    pub(super) fn start(directory: &Path) -> Result<Self> {
        let weir = Weir::find()?;
        Ok(Self {
            cluster: LocalCluster::start(&weir, &directory.join("cluster"), 3)?,
            weir,
        })
    }

    fn run(&self, root: &Path, arguments: &[&str]) -> Result<serde_json::Value> {
        self.weir
            .run(root, &[&["--timeout", TIMEOUT_SECONDS], arguments].concat())
    }
}

impl Tool for WeirTool {
    fn name(&self) -> &'static str {
        "weir"
    }

    fn initialize(&self, root: &Path) -> Result<()> {
        self.clone_repository(root, &[])
    }

    fn count_changes(&self, root: &Path) -> Result<usize> {
        Ok(self.run(root, &["status"])?["changes"]
            .as_array()
            .context("status has no changes")?
            .len())
    }

    fn commit(&self, root: &Path, paths: &[String]) -> Result<()> {
        let arguments: Vec<&str> = ["commit", "-m", "Edit"]
            .into_iter()
            .chain(paths.iter().map(String::as_str))
            .collect();
        self.run(root, &arguments).map(drop)
    }

    fn push(&self, root: &Path) -> Result<String> {
        self.run(root, &["push"])?;
        Ok(get_text(&self.run(root, &["status"])?, "id")?.to_owned())
    }

    fn optimize_server(&self) -> Result<()> {
        Ok(())
    }

    fn clone_repository(&self, root: &Path, options: &[&str]) -> Result<()> {
        let config = self.cluster.get_client_config();
        let arguments = ["clone", &config.to_string_lossy(), &root.to_string_lossy()];
        self.run(Path::new("/"), &[&arguments, options].concat())
            .map(drop)
    }

    fn pull(&self, root: &Path) -> Result<()> {
        self.run(root, &["pull"]).map(drop)
    }

    fn check_out(&self, root: &Path, id: &str) -> Result<()> {
        self.run(root, &["checkout", id]).map(drop)
    }

    fn merge(&self, root: &Path, id: &str) -> Result<()> {
        self.run(root, &["merge", id]).map(drop)
    }

    fn stop_daemon(&self, root: &Path) -> Result<()> {
        self.run(root, &["daemon", "stop"]).map(drop)
    }
}

/// Its server is a bare repository behind a `file://` URL, which costs less than any network transport.
pub(super) struct GitTool {
    config_path: PathBuf,
    server: PathBuf,
}

impl GitTool {
    pub(super) fn start(directory: &Path) -> Result<Self> {
        let git = Self {
            config_path: directory.join("gitconfig"),
            server: directory.join("server.git"),
        };
        fs::write(&git.config_path, include_str!("gitconfig"))?;
        git.run(directory, &["init", "--bare", "server.git"])?;
        Ok(git)
    }

    fn run(&self, root: &Path, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new("git");
        command
            .current_dir(root)
            .args(arguments)
            .env("GIT_CONFIG_GLOBAL", &self.config_path);
        let output = command
            .env("GIT_CONFIG_NOSYSTEM", "1")
            .output()
            .context("cannot run git")?;
        ensure!(
            output.status.success(),
            "git {arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Tool for GitTool {
    fn name(&self) -> &'static str {
        "git"
    }

    fn initialize(&self, root: &Path) -> Result<()> {
        self.clone_repository(root, &[])
    }

    fn count_changes(&self, root: &Path) -> Result<usize> {
        Ok(self.run(root, &["status", "--porcelain"])?.lines().count())
    }

    fn commit(&self, root: &Path, paths: &[String]) -> Result<()> {
        let arguments: Vec<&str> = ["add", "--all"]
            .into_iter()
            .chain(paths.iter().map(String::as_str))
            .collect();
        self.run(root, &arguments)?;
        self.run(root, &["commit", "--quiet", "-m", "Edit"])
            .map(drop)
    }

    fn push(&self, root: &Path) -> Result<String> {
        let id = self.run(root, &["rev-parse", "HEAD"])?.trim().to_owned();
        self.run(root, &["push", "--force", "origin", "HEAD:refs/heads/main"])?;
        Ok(id)
    }

    fn optimize_server(&self) -> Result<()> {
        self.run(
            &self.server,
            &["repack", "-a", "-d", "--write-bitmap-index"],
        )
        .map(drop)
    }

    fn clone_repository(&self, root: &Path, options: &[&str]) -> Result<()> {
        let arguments = [
            "clone",
            &format!("file://{}", self.server.display()),
            &root.to_string_lossy(),
        ];
        self.run(&self.server, &[&arguments, options].concat())
            .map(drop)
    }

    fn pull(&self, root: &Path) -> Result<()> {
        self.run(root, &["fetch", "--quiet"]).map(drop)
    }

    fn check_out(&self, root: &Path, id: &str) -> Result<()> {
        self.run(root, &["checkout", "--quiet", "--detach", id])
            .map(drop)
    }

    fn merge(&self, root: &Path, id: &str) -> Result<()> {
        self.run(root, &["merge", "--quiet", "--no-edit", id])
            .map(drop)
    }

    fn stop_daemon(&self, _root: &Path) -> Result<()> {
        Ok(())
    }
}
