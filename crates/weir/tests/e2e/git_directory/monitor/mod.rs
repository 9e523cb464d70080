//! git misses no edit because of the stat data, the caches or the fsmonitor hook that weir gives it.

mod environments;
mod git_caches;
mod model;
mod settings;
mod untracked_cache;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, Outcome, can_mount_trees, wait_until};

const FILE_PATHS: [&str; 6] = ["top", "a/x", "a/b/y", "a.c/z", "c/w", "untouched/file"];

/// One git program and one kind of tree.
#[derive(Clone, Debug)]
struct Variant {
    git_program: PathBuf,
    is_mounted: bool,
}

/// Runs `test` with the system's git and the newest, each in a plain tree and in a mounted one.
fn run_variants(test: impl Fn(&Variant) + Sync) {
    let mut git_programs = vec![PathBuf::from("git")];
    match std::env::var_os("WEIR_TEST_NEW_GIT") {
        Some(program) => git_programs.push(program.into()),
        None => crate::support::report_skip("WEIR_TEST_NEW_GIT names no second git"),
    }
    let kinds = &[false, true][..if can_mount_trees() { 2 } else { 1 }];
    std::thread::scope(|scope| {
        for git_program in &git_programs {
            for &is_mounted in kinds {
                let variant = Variant {
                    git_program: git_program.clone(),
                    is_mounted,
                };
                let test = &test;
                let thread = std::thread::Builder::new().name(format!("{variant:?}"));
                thread.spawn_scoped(scope, move || test(&variant)).unwrap();
            }
        }
    });
}

/// An agent's tree with [`FILE_PATHS`] and a `.gitignore` of `*.o`, and the author of its checkouts.
struct Fixture {
    agent: Agent,
    author: Agent,
    cluster: Cluster,
    git_program: PathBuf,
    /// If it is set, git runs in a new mount namespace, after this shell script has run in its directory.
    sandbox_script: Option<String>,
}

impl Fixture {
    fn create(variant: &Variant) -> Self {
        let cluster = Cluster::start(2);
        let author = cluster.clone_agent("author", &["--no-git"]);
        author.write_file(".gitignore", "*.o\n");
        for path in FILE_PATHS {
            author.write_file(path, "1\n");
        }
        author.commit_and_push("Base");
        let options = &["--mount"][..usize::from(variant.is_mounted)];
        let fixture = Self {
            agent: cluster.clone_agent("agent", options),
            author,
            cluster,
            git_program: variant.git_program.clone(),
            sandbox_script: None,
        };
        assert_eq!(fixture.get_status(), "");
        fixture
    }

    /// Commits `content` at `path` as the author, and returns the id.
    fn publish_file(&self, path: &str, content: &str) -> String {
        self.author.write_file(path, content);
        self.author.commit_and_push("Change")
    }

    fn build_git_command(&self, directory: &Path, command_line: &str) -> Command {
        let mut command = Command::new(&self.git_program);
        if let Some(script) = &self.sandbox_script {
            command = Command::new("unshare");
            command
                .args(["--map-root-user", "--mount", "sh", "-ec"])
                .arg(format!(r#"{script}; exec "$0" "$@""#))
                .arg(&self.git_program);
        }
        command
            .args(["-c", "user.name=Agent", "-c", "user.email=a@example.com"])
            .args(command_line.split(' '))
            .env("GIT_CONFIG_GLOBAL", "/dev/null")
            .env("GIT_CONFIG_NOSYSTEM", "1")
            .current_dir(directory);
        command
    }

    fn try_git(&self, command_line: &str) -> Outcome {
        self.build_git_command(&self.agent.directory, command_line)
            .run()
    }

    #[track_caller]
    fn run_git(&self, command_line: &str) -> String {
        self.try_git(command_line).expect_success()
    }

    #[track_caller]
    fn get_status(&self) -> String {
        self.get_status_in(&self.agent.directory)
    }

    /// Also asserts that git prints no warning.
    #[track_caller]
    fn get_status_in(&self, directory: &Path) -> String {
        let outcome = self
            .build_git_command(directory, "status --porcelain")
            .run();
        assert_eq!(outcome.stderr, "");
        outcome.expect_success()
    }

    /// Returns the output of `command_line` for an index with the same entries, but without stat data or caches.
    fn run_uncached_git(&self, command_line: &str) -> String {
        let index_path = self.cluster.get_root().join("uncached-index");
        let _ = fs::remove_file(&index_path);
        let build_command = |command_line: &str| {
            let options = "-c core.fsmonitor=false -c core.untrackedCache=false";
            self.build_git_command(&self.agent.directory, &format!("{options} {command_line}"))
        };
        let entries = build_command("ls-files --stage -z").run().expect_success();
        build_command("update-index -z --index-info")
            .env("GIT_INDEX_FILE", &index_path)
            .run_with_input(entries.as_bytes())
            .expect_success();
        let mut command = build_command(command_line);
        command.env("GIT_INDEX_FILE", &index_path);
        command.run().expect_success()
    }

    /// Starts a daemon unless one is running, and has it open the tree.
    fn start_daemon(&self) {
        self.agent.run_json(&["daemon", "start"]);
        self.agent.run(&["status"]);
    }

    /// Returns once git trusts the hook for an unchanged file, so that what follows tests that.
    #[track_caller]
    fn wait_until_monitored(&self) {
        self.start_daemon();
        wait_until("git trusts the hook", || {
            self.get_status();
            self.is_trusted("untouched/file")
        });
    }

    /// Whether git takes the file at `path` as unchanged, without examining it.
    fn is_trusted(&self, path: &str) -> bool {
        self.run_git(&format!("ls-files -f {path}")) == format!("h {path}\n")
    }
}

/// The status after [`edit_files`].
const EDITED_STATUS: &str = " M a/b/y\n D a/x\n?? c/new\n";

fn edit_files(root: &Path) {
    fs::write(root.join("a/b/y"), "2\n").unwrap();
    fs::remove_file(root.join("a/x")).unwrap();
    fs::write(root.join("c/new"), "1\n").unwrap();
    fs::write(root.join("a/b/ignored.o"), "").unwrap();
}
