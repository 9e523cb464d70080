//! One agent, and its pushes.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use weir_format::Id;

use super::old_tasks::{OLD_BRANCH_PREFIX, OldTips};
use super::record::Recorder;
use super::socket::{Conflicts, SocketClient};
use super::stopwatch::Stopwatch;
use super::task::{Task, TaskPlan, WorkingTree, generate_branch_name};
use crate::process::get_text;
use crate::workload::tasks::TaskTree;

/// What a push does with its task.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PushKind {
    Commit,
    MergeMain,
    Land,
    /// Drops the task, and lands a new, large one.
    LandLargeTask,
}

pub(super) struct Agent<'a> {
    pub(super) index: usize,
    pub(super) hub_index: usize,
    /// Whether the agent has yet to run its first command.
    pub(super) is_idle: bool,
    /// Whether its last work may have left changes in the working tree.
    pub(super) has_failed: bool,
    /// The files that it has created since its last checkout.
    pub(super) created_paths: Vec<PathBuf>,
    /// The checked-out task, with its last commit.
    pub(super) task: Option<(Task, Id)>,
    /// The mean time that resolving a conflict takes.
    pub(super) resolution_duration: Duration,
    pub(super) client: SocketClient,
    pub(super) tree: &'a TaskTree,
    pub(super) old_tips: &'a OldTips,
    pub(super) recorder: &'a Recorder,
}

impl Agent<'_> {
    /// Makes a push, and returns the acknowledged commit to hand off, if there is one. The start of a task and the
    /// resolution of a conflict are no part of the push, so `stopwatch` skips them.
    pub(super) fn push(
        &mut self,
        kind: PushKind,
        stopwatch: &mut Stopwatch,
        random: &mut impl Rng,
    ) -> Result<Option<(Task, Id)>> {
        stopwatch.finish_stage("sender_queue");
        let is_large = kind == PushKind::LandLargeTask;
        let (mut task, mut id) = match self.task.take().filter(|_| !is_large) {
            Some(task) if kind != PushKind::Commit => task,
            Some((mut task, _)) => {
                self.get_files().continue_task(&mut task, random)?;
                let id = self.commit(&task, true, stopwatch)?;
                (task, id)
            }
            None => {
                let start_time = Instant::now();
                let mut branch = generate_branch_name(random);
                let old_tip = self.old_tips.choose_fork_point(random);
                let mut name = "task_start";
                if old_tip.is_some() {
                    branch.insert_str(0, OLD_BRANCH_PREFIX);
                    name = "old_task_start";
                }
                let base = self.check_out_main(&branch, old_tip, name);
                self.recorder
                    .add_latency(&format!("{name}_ms"), start_time, &base);
                stopwatch.skip_interval();
                let plan = if is_large {
                    TaskPlan::generate_large(self.tree, random)
                } else {
                    TaskPlan::generate(self.tree, usize::MAX, random)
                };
                let files = WorkingTree {
                    root: &self.client.root,
                    tree: self.tree,
                };
                let task =
                    files.begin_task(plan, base?, branch, &mut self.created_paths, random)?;
                let id = self.commit(&task, kind == PushKind::Commit, stopwatch)?;
                (task, id)
            }
        };
        match kind {
            PushKind::Commit => {}
            PushKind::Land | PushKind::LandLargeTask => {
                let (time, file_count) = (stopwatch.start_time, task.list_keys().len());
                if self.land(task, id, time, random)? && is_large {
                    self.recorder
                        .add_sample("large_landing_file_count", time, file_count as f64);
                }
                return Ok(None);
            }
            PushKind::MergeMain => match self.merge_main(&mut task, stopwatch, random)? {
                Some(merge_id) => id = merge_id,
                None => return Ok(None),
            },
        }
        Ok(Some((task, id)))
    }

    pub(super) fn get_files(&self) -> WorkingTree<'_> {
        WorkingTree {
            root: &self.client.root,
            tree: self.tree,
        }
    }

    /// Starts `branch` at `old_tip`, or else at the tip, and records the stages as those of `name`.
    fn check_out_main(&mut self, branch: &str, old_tip: Option<Id>, name: &str) -> Result<Id> {
        let time = Instant::now();
        self.pull()?;
        let revision = old_tip.map_or("main".to_owned(), |id| id.to_string());
        let result = self.run_checkout(json!({"revision": revision, "new_branch": branch}))?;
        self.recorder.add_stages(name, time, &result);
        get_id(&result, "id")
    }

    /// Runs `checkout` with `parameters`, and discards the changes of failed work.
    ///
    /// `--force` keeps untracked files. The agent deletes only those that it has created, so one that weir has left is a violation.
    pub(super) fn run_checkout(&mut self, mut parameters: Value) -> Result<Value> {
        for path in self.created_paths.iter().filter(|_| self.has_failed) {
            match fs::remove_file(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        self.created_paths.clear();
        if self.has_failed {
            parameters["force"] = true.into();
        }
        self.client.run("checkout", parameters)
    }

    fn pull(&mut self) -> Result<()> {
        let time = Instant::now();
        let result = self.client.run("pull", json!({}));
        self.recorder.add_latency("pull_ms", time, &result);
        if result?["tips_confirmed"] != true {
            self.recorder.add_sample("unconfirmed_pulls", time, 1.0);
        }
        Ok(())
    }

    fn read_main_tip(&mut self) -> Result<Id> {
        let result = self.client.run("list_branches", json!({}))?;
        let mut branches = result["branches"].as_array().into_iter().flatten();
        get_id(
            branches
                .find(|branch| branch["name"] == "main")
                .context("main is not protected")?,
            "tip",
        )
    }

    fn commit(&mut self, task: &Task, push: bool, stopwatch: &mut Stopwatch) -> Result<Id> {
        stopwatch.finish_stage("edit");
        let result = self.client.run(
            "commit",
            json!({"message": serde_json::to_string(task)?, "push": push}),
        )?;
        stopwatch.finish_commit(&result);
        if push {
            self.recorder
                .add_stages("commit", stopwatch.start_time, &result);
            check_acknowledgement(&result)?;
        }
        get_id(&result, "id")
    }

    /// Returns the pushed merge, or `None` if the agent has abandoned the task.
    fn merge_main(
        &mut self,
        task: &mut Task,
        stopwatch: &mut Stopwatch,
        random: &mut impl Rng,
    ) -> Result<Option<Id>> {
        self.pull()?;
        let tip = self.read_main_tip()?;
        stopwatch.finish_stage("pull");
        let message = serde_json::to_string(&Task {
            base: tip,
            ..task.clone()
        })?;
        let conflicts = match self.client.run_merge(
            "merge",
            json!({"revisions": [tip], "message": message, "push": true}),
        )? {
            Ok(result) => {
                task.base = tip;
                stopwatch.finish_commit(&result);
                self.recorder
                    .add_stages("merge", stopwatch.start_time, &result);
                check_acknowledgement(&result)?;
                return get_id(&result, "id").map(Some);
            }
            Err(conflicts) => conflicts,
        };
        stopwatch.finish_stage("conflicting_merge");
        self.recorder
            .add_sample("merge_conflicts", stopwatch.start_time, 1.0);
        if !self.resolve(task, tip, &conflicts, random)? {
            return Ok(None);
        }
        stopwatch.skip_interval();
        self.commit(task, true, stopwatch).map(Some)
    }

    /// Returns false if the agent has abandoned the task.
    fn land(
        &mut self,
        mut task: Task,
        mut source: Id,
        mut time: Instant,
        random: &mut impl Rng,
    ) -> Result<bool> {
        loop {
            let outcome = self.client.run_merge("land", json!({}))?;
            self.recorder.add_latency("land_ms", time, &Ok(()));
            let conflicts = match outcome {
                Ok(result) => {
                    self.recorder.add_stages("land", time, &result);
                    self.recorder.add_landing(source, get_id(&result, "id")?);
                    return Ok(true);
                }
                Err(conflicts) => conflicts,
            };
            self.recorder.add_sample("land_conflicts", time, 1.0);
            // The leaf may show a newer tip by now, whose landings the resolution does not contain.
            let mut status = self.client.run("status", json!({}))?;
            let parents: Vec<Id> = serde_json::from_value(status["merge_parents"].take())?;
            let tip = parents.into_iter().find(|&id| id != source);
            let tip = tip.context("the merge has no tip")?;
            if !self.resolve(&mut task, tip, &conflicts, random)? {
                return Ok(false);
            }
            time = Instant::now();
            source = self.commit(&task, false, &mut Stopwatch::new(time))?;
        }
    }

    /// Resolves `conflicts` with `tip`. Returns false if it abandons the task, because one side deleted or renamed a file.
    fn resolve(
        &mut self,
        task: &mut Task,
        tip: Id,
        conflicts: &Conflicts,
        random: &mut impl Rng,
    ) -> Result<bool> {
        self.recorder.lock().conflicts.push((task.clone(), tip));
        if conflicts.iter().any(|(_, kind)| kind != "content") {
            self.client.run("abort_merge", json!({}))?;
            self.recorder
                .add_sample("abandoned_tasks", Instant::now(), 1.0);
            return Ok(false);
        }
        // A landing long after the load would delay the end of every machine's run.
        let duration = (self.resolution_duration).mul_f64(random.random_range(0.5..1.5));
        std::thread::sleep(duration.min(self.recorder.get_remaining_duration()));
        task.base = tip;
        self.get_files().resolve_conflicts(task, random)?;
        Ok(true)
    }
}

fn get_id(result: &Value, key: &str) -> Result<Id> {
    Ok(get_text(result, key)?.parse()?)
}

fn check_acknowledgement(result: &Value) -> Result<()> {
    let hubs = &result["acknowledged_by"];
    ensure!(
        hubs[1].is_string() && hubs[0] != hubs[1],
        "two hubs did not acknowledge {result}"
    );
    Ok(())
}
