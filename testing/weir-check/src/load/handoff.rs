//! An agent that hands each task to another leaf and then lands it, and that is timed. It tolerates no failure.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde_json::Value;

use super::Session;
use crate::client::{Cli, get_field};
use crate::landing_files::{LandingFiles, MAIN_BRANCH};
use crate::record::{Event, Id};
use crate::tree::Tree;

const TIMEOUT_SECONDS: u64 = 30;
const PAUSE_MILLISECONDS: u64 = 50;
/// What a daemon of the previous release tells a command of that release which has waited for 100 ms when the daemon is replaced.
const INTERRUPTION_MESSAGE: &str = "the daemon is stopping";
/// A stopping daemon of 0.6.0 that reads one more request logs this and exits, and its running commands fail with [`EXIT_MESSAGE`].
const EARLY_EXIT_LOG_MESSAGE: &str = "the leaf was deleted, moved or replaced";
const EXIT_MESSAGE: &str = "the daemon exited while it was running the command";

/// What the tasks of one or more agents took.
#[derive(Default)]
pub(crate) struct TaskTimes {
    /// From the start of `commit --push` until the other leaf's `checkout` has returned.
    pub handoffs: Vec<Duration>,
    pub landings: Vec<Duration>,
    /// The commands that were repeated after the replacement of a daemon.
    pub interrupted_command_count: u64,
    /// The leaves on which a command has failed with [`EXIT_MESSAGE`].
    exited_nodes: HashSet<String>,
}

pub(crate) struct HandoffAgent<'a> {
    pub session: &'a Session,
    pub name: String,
    /// Working trees of two leaves, which no other agent uses.
    pub writer: Cli,
    pub reader: Cli,
    pub times: TaskTimes,
}

impl HandoffAgent<'_> {
    /// Works until the load stops. `main` must have a tip.
    pub(crate) fn run(mut self) -> Result<TaskTimes> {
        let recorder = &self.session.recorder;
        for task_index in 0.. {
            if !self
                .session
                .sleep_until(recorder.get_time() + PAUSE_MILLISECONDS)
            {
                break;
            }
            self.run_task(task_index)?;
        }
        Ok(self.times)
    }

    fn run_task(&mut self, task_index: u64) -> Result<()> {
        let (writer, reader) = (self.writer.clone(), self.reader.clone());
        let recorder = &self.session.recorder;
        let branch = format!("task-{}-{task_index}", self.name);
        self.run_command(&writer, &["checkout", MAIN_BRANCH, "--new-branch", &branch])?;
        let previous_tree = Tree::read_directory(&writer.directory)?;
        let mut files = LandingFiles::parse_tree(&previous_tree);
        files.0.insert(self.name.clone(), task_index.to_string());
        files
            .build_tree()
            .write_changes(&previous_tree, &writer.directory)?;
        let message = format!("{} {task_index}", self.name);
        recorder.record_event(Event::LandingIntent {
            message: message.clone(),
            files,
        });

        let (start, start_time) = (recorder.get_time(), Instant::now());
        let commit = self.run_command(&writer, &["commit", "-m", &message, "--push"])?;
        let source: Id = read_field(&commit, "id")?;
        let hubs = read_field(&commit, "acknowledged_by")?;
        recorder.record_since(
            start,
            Event::Acknowledged {
                id: source,
                hubs,
                is_visible: true,
            },
        );
        self.run_command(
            &reader,
            &["checkout", &read_field::<String>(&commit, "id")?],
        )?;
        self.times.handoffs.push(start_time.elapsed());
        let tree = Tree::read_directory(&reader.directory)?.compute_digest();
        recorder.record_event(Event::Tree {
            node: reader.node,
            id: source,
            tree,
        });

        let (start, start_time) = (recorder.get_time(), Instant::now());
        let id = read_field(&self.run_command(&writer, &["land"])?, "id")?;
        self.times.landings.push(start_time.elapsed());
        recorder.record_since(start, Event::Landed { source, id });
        Ok(())
    }

    fn run_command(&mut self, cli: &Cli, arguments: &[&str]) -> Result<Value> {
        let mut response = cli.run_command(TIMEOUT_SECONDS, arguments);
        if response.as_ref().is_err_and(|failure| {
            failure.message.contains(INTERRUPTION_MESSAGE)
                || (failure.message.contains(EXIT_MESSAGE)
                    && has_previous_daemon_exited_early(cli)
                    && self.times.exited_nodes.insert(cli.node.clone()))
        }) {
            self.times.interrupted_command_count += 1;
            response = cli.run_command(TIMEOUT_SECONDS, arguments);
        }
        response.map_err(|failure| anyhow!("{}: {arguments:?} failed: {failure:?}", cli.node))
    }
}

/// Only a leaf's first daemon, which the checker has started, writes the log beside the trees.
fn has_previous_daemon_exited_early(cli: &Cli) -> bool {
    let log_path = cli.directory.with_file_name(format!("{}.log", cli.node));
    std::fs::read_to_string(log_path).is_ok_and(|log| log.contains(EARLY_EXIT_LOG_MESSAGE))
}

fn read_field<T: serde::de::DeserializeOwned>(document: &Value, field: &str) -> Result<T> {
    get_field(document, field).map_err(|failure| anyhow!("{document}: {failure:?}"))
}
