//! What an agent does with a handoff that it receives.

use std::fs;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::Rng;
use serde_json::json;
use weir_format::Id;

use super::agent::Agent;
use super::checker::hash_file;
use super::git_status::{GitStatus, read_git_status, read_head_file};
use super::machine_usage::SEARCHES;
use super::record::{Checkout, GitView};
use super::search::{parse_search_output, run_search};
use super::stopwatch::Stopwatch;
use super::task::Task;
use crate::process::read_output;
use crate::workload::tasks::File;

/// The files outside the task that a receiver reads.
const OTHER_FILE_COUNT: usize = 20;
const UNTRACKED_FILE_NAME: &str = "untracked.txt";

impl Agent<'_> {
    /// Drops the agent's task, and checks out the commit `id`.
    pub(super) fn check_out_commit(&mut self, id: Id, stopwatch: &mut Stopwatch) -> Result<()> {
        self.task = None;
        let result = self.run_checkout(json!({"revision": id}))?;
        stopwatch.finish_checkout(&result);
        self.recorder
            .add_stages("checkout", stopwatch.start_time, &result);
        Ok(())
    }

    pub(super) fn run_shell_command(&self, command: &str) -> Result<()> {
        let mut shell = Command::new("sh");
        read_output(shell.args(["-c", command]).current_dir(&self.client.root)).map(drop)
    }

    /// Continues `task`, whose commit `id` is checked out, and reads its files and some others.
    pub(super) fn read_task(
        &mut self,
        task: Task,
        id: Id,
        random: &mut impl Rng,
    ) -> Result<Checkout> {
        let other_keys = (0..OTHER_FILE_COUNT).map(|_| self.tree.choose_popular_key(random));
        let mut files = Vec::new();
        for key in task.list_keys().into_iter().chain(other_keys) {
            let file = self.get_files().read_file(key)?;
            files.push((key, file.as_ref().map(hash_file)));
        }
        self.task = Some((task.clone(), id));
        Ok(Checkout {
            task,
            files,
            git: None,
        })
    }

    /// Adds to `status` what git's `HEAD` has for the first file of `task`.
    pub(super) fn build_git_view(&self, task: &Task, status: GitStatus) -> Result<GitView> {
        let mut head_file_hash = None;
        if let Some(File { path, .. }) = self.get_files().read_file(task.edits[0].key)?
            && let Some(content) = read_head_file(&self.client.root, &path)?
        {
            head_file_hash = Some(hash_file(&File::new(path, content.into())));
        }
        Ok(GitView {
            status,
            head_file_hash,
        })
    }

    /// Searches the checkout of `task` at `time`.
    pub(super) fn search_tree(&self, task: Task, time: Instant) -> Result<()> {
        std::thread::sleep(time.saturating_duration_since(Instant::now()));
        let output = SEARCHES.count_operation(|| run_search(self.tree, &self.client.root));
        self.recorder.add_latency("search_ms", time, &output);
        let result = parse_search_output(&output?)?;
        self.recorder.lock().searches.push((task, result));
        Ok(())
    }

    /// Checks that `git status` lists a new file and an edit that keeps the size, since every handoff's is clean.
    pub(super) fn check_status_of_edits(&mut self) -> Result<()> {
        let discard_edits = json!({"revision": "HEAD", "force": true});
        self.run_checkout(discard_edits.clone())?;
        let root = self.client.root.clone();
        read_git_status(&root)?;
        let file = self.get_files().read_file(0)?;
        let File { path, content, .. } = file.context("the most popular file is missing")?;
        fs::write(root.join(&path), content.to_ascii_uppercase())?;
        fs::write(root.join(UNTRACKED_FILE_NAME), "")?;
        let actual = read_git_status(&root)?.entries;
        let expected = [format!(" M {path}"), format!("?? {UNTRACKED_FILE_NAME}")];
        if actual != expected {
            self.recorder.lock().violations.push(format!(
                "git status listed {actual:?} after edits, expected {expected:?}"
            ));
        }
        fs::remove_file(root.join(UNTRACKED_FILE_NAME))?;
        self.client.run("checkout", discard_edits).map(drop)
    }
}
