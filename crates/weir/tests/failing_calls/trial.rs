//! One run of a scenario in a directory of its own.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::injector::{Calls, Fault, Injector};
use crate::scenarios::{Scenario, Step};
use crate::support::{Signal, TEST_TIMEOUT, build_command, collect_field, run_git, send_signal};

/// Everything that a trial leaves behind and that must not depend on a fault, by name.
pub type Observation = BTreeMap<String, Value>;
/// The description of a violation.
pub type Violation = String;

/// A directory with a leaf in `leaf`.
pub struct Trial {
    directory: TempDir,
    injector: Injector,
    daemon: Option<Child>,
    pub calls: Calls,
}

struct Reply {
    exit_status: i32,
    document: Value,
}

impl Trial {
    fn new() -> Self {
        // Most of a trial's time on a disk is spent in fsync.
        let parent = std::env::var_os("WEIR_SWEEP_DIRECTORY").unwrap_or("/dev/shm".into());
        Self {
            directory: TempDir::with_prefix_in("trial-", parent).unwrap(),
            injector: Injector::default(),
            daemon: None,
            calls: Calls::default(),
        }
    }

    /// Creates an empty `leaf`, beside copies of the configuration files in `cluster_directory`.
    pub fn create_leaf(cluster_directory: &Path) -> Self {
        let trial = Self::new();
        fs::create_dir(trial.get_leaf_path("")).unwrap();
        for name in ["client.toml", "hub-1.toml"] {
            fs::copy(cluster_directory.join(name), trial.get_path().join(name)).unwrap();
        }
        trial
    }

    /// Copies the directory `template`.
    pub fn copy_from(template: &Path) -> Self {
        let trial = Self::new();
        let mut copy = Command::new("cp");
        copy.arg("-aT").args([template, trial.get_path()]);
        assert!(copy.status().unwrap().success());
        trial
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_name(&self) -> &str {
        self.get_path().file_name().unwrap().to_str().unwrap()
    }

    fn get_leaf_path(&self, path: &str) -> PathBuf {
        self.get_path().join("leaf").join(path)
    }

    fn build_command(&self, line: &str) -> Command {
        let name = self.get_name();
        let mut command = build_command(["--json"]);
        command
            .args(line.replace("{trial}", name).split(' '))
            .current_dir(self.get_leaf_path(""));
        command.env("WEIR_AUTHOR", name);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// Runs a command, and repeats it for as long as it asks for that.
    fn run_until_final(&self, line: &str) -> Result<Reply, Violation> {
        let deadline = Instant::now() + TEST_TIMEOUT;
        loop {
            let reply = wait_for_reply(self.build_command(line).spawn().unwrap())?;
            if reply.exit_status != 4 || Instant::now() > deadline {
                return Ok(reply);
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn run_successfully(&self, line: &str) -> Result<Value, Violation> {
        match self.run_until_final(line)? {
            Reply {
                exit_status: 0 | 3,
                document,
            } => Ok(document),
            Reply { document, .. } => Err(format!("`{line}` failed: {document}")),
        }
    }

    /// Returns the document of the last `weir` command.
    pub fn run_steps(&self, steps: &[Step]) -> Result<Value, Violation> {
        let mut document = Value::Null;
        for step in steps {
            match *step {
                Step::Run(line) => document = self.run_successfully(line)?,
                Step::RunGit(line) => {
                    run_git(
                        &self.get_leaf_path(""),
                        &Vec::from_iter(line.split(' ')),
                        b"",
                    );
                }
                Step::Write(path, text) => {
                    fs::create_dir_all(self.get_leaf_path(path).parent().unwrap()).unwrap();
                    fs::write(self.get_leaf_path(path), text).unwrap();
                }
                Step::Remove(path) => fs::remove_file(self.get_leaf_path(path)).unwrap(),
                Step::Link(path, target) => symlink(target, self.get_leaf_path(path)).unwrap(),
            }
        }
        Ok(document)
    }

    /// Starts the leaf's daemon, whose calls a fault then affects too.
    pub fn start_daemon(&mut self) {
        let mut command = self.build_command("daemon run");
        let daemon = self
            .daemon
            .insert(self.injector.spawn(command.stderr(Stdio::null())));
        let mut line = String::new();
        BufReader::new(daemon.stdout.as_mut().unwrap())
            .read_line(&mut line)
            .unwrap();
        assert!(!line.is_empty(), "the daemon did not start");
    }

    /// Runs the command with the fault at a call index, if there is one. If its result is then not the
    /// `expected` one, runs it again without the fault, as a user would.
    pub fn run_scenario(
        &mut self,
        scenario: &Scenario,
        fault: Option<(Fault, usize)>,
        expected: &Observation,
    ) -> Result<Observation, Violation> {
        if let Some((fault, call_index)) = fault {
            self.injector
                .start_fault(fault, self.get_path().canonicalize().unwrap(), call_index);
        }
        let mut command = self.build_command(scenario.command);
        let reply = wait_for_reply(self.injector.spawn(command.args(["--timeout", "1"])));
        self.calls = self.injector.end_fault();
        let mut reply = reply?;
        let first_document = reply.document.clone();
        let describe_result =
            |reply: &Reply| json!([reply.exit_status, reply.document["error"]["code"]]);
        if reply.exit_status == 4
            || reply.exit_status != 0
                && expected
                    .get("result")
                    .is_some_and(|result| *result != describe_result(&reply))
        {
            reply = self.run_until_final(scenario.command)?;
        }
        let mut observation = Observation::from([("result".to_owned(), describe_result(&reply))]);
        if expected
            .get("result")
            .is_some_and(|result| *result != observation["result"])
        {
            return Err(format!(
                "first {first_document}, and then {}",
                reply.document
            ));
        }
        if scenario.is_query {
            observation.insert("output".into(), reply.document);
        }
        observation.insert(
            "epilogue".into(),
            self.run_steps(scenario.epilogue)?["visible_count"].take(),
        );
        self.observe_files(self.get_path(), &mut observation);
        self.observe_trees(scenario, &mut observation)?;
        if let Some(daemon) = &mut self.daemon
            && let Some(status) = daemon.try_wait().unwrap()
        {
            return Err(format!("the daemon ended with {status}"));
        }
        Ok(observation)
    }

    /// Adds the content of each file below `directory` that belongs to no store or repository.
    fn observe_files(&self, directory: &Path, observation: &mut Observation) {
        for entry in fs::read_dir(directory).unwrap() {
            let path = entry.unwrap().path();
            let name = path
                .strip_prefix(self.get_path())
                .unwrap()
                .display()
                .to_string();
            if [".weir", ".git", ".data", ".position"]
                .iter()
                .any(|suffix| name.ends_with(suffix))
            {
                continue;
            }
            if let Ok(target) = fs::read_link(&path) {
                observation.insert(name, json!({ "target": target }));
            } else if path.is_dir() {
                self.observe_files(&path, observation);
            } else {
                observation.insert(
                    name,
                    String::from_utf8_lossy(&fs::read(path).unwrap()).into(),
                );
            }
        }
    }

    fn observe_trees(
        &self,
        scenario: &Scenario,
        observation: &mut Observation,
    ) -> Result<(), Violation> {
        let tree = if self.get_path().join("second").exists() {
            "../second"
        } else {
            "."
        };
        let query = |line: &str| self.run_successfully(&format!("-C {tree} {line}"));
        let status = query("status")?;
        for field in ["changes", "conflicts", "unresolved_conflicts"] {
            observation.insert(field.into(), status[field].clone());
        }
        observation.insert(
            "committed files".into(),
            query("files HEAD")?["files"].take(),
        );
        if scenario.command.contains("{trial}") {
            let branch = status["branch"].as_str().unwrap();
            let heads = query(&format!("leaves --hub hub-1 --branch {branch}"))?;
            observation.insert(
                "head count".into(),
                heads["leaves"].as_array().unwrap().len().into(),
            );
        }
        observation.insert(
            "ancestor count".into(),
            query("log")?["manifests"].as_array().unwrap().len().into(),
        );
        // A leaf that has connected also has the commits of other trials.
        let mut authors = collect_field(&query("log --all --limit 100000")?["manifests"], "author");
        authors.retain(|author| author == self.get_name());
        observation.insert("new manifest count".into(), authors.len().into());
        query("verify").map(|_| ())
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        if let Some(daemon) = &mut self.daemon {
            let _ = daemon.kill();
            let _ = daemon.wait();
        }
    }
}

/// A command must end in time, with a documented exit status and one JSON document.
fn wait_for_reply(child: Child) -> Result<Reply, Violation> {
    let pid = child.id();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    let Ok(Output {
        status,
        stdout,
        stderr,
    }) = receiver.recv_timeout(TEST_TIMEOUT)
    else {
        send_signal(pid, Signal::KILL);
        return Err("the command did not end".into());
    };
    match (status.code(), serde_json::from_slice(&stdout)) {
        (Some(exit_status @ 0..=4), Ok(document)) => Ok(Reply {
            exit_status,
            document,
        }),
        _ => Err(format!(
            "{status}, stdout: {}, stderr: {}",
            stdout.escape_ascii(),
            stderr.escape_ascii()
        )),
    }
}
