//! One agent: a working tree that is driven through the CLI.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::Value;

use super::expectation::{Expectation, Overlay};
use crate::process::{Weir, get_text};
use crate::workload::{Change, FileKey, sample_zipf};

const BRANCH_COUNT: usize = 1_000;
const CONFLICT_EXIT_STATUS: i32 = 3;
/// Long enough for a push to outlast a partition of 60 s.
const TIMEOUT_SECONDS: &str = "120";

/// Named measurements of one handoff. A name ends with its unit.
pub(super) type Measurements = BTreeMap<String, f64>;

/// A check-in and what its tree must contain.
#[derive(Clone)]
pub(super) struct Head {
    pub id: String,
    pub overlay: Arc<Overlay>,
}

/// An acknowledged push.
pub(super) struct Push {
    pub id: String,
    /// The files that may differ from the agent's previous head.
    pub changed_keys: BTreeSet<FileKey>,
    /// For a merge, the other side.
    pub merged_head: Option<Head>,
    pub measurements: Measurements,
}

/// Drives the working tree at `root`.
pub(super) struct Agent<'a> {
    pub weir: &'a Weir,
    pub expectation: &'a Expectation,
    pub root: PathBuf,
}

impl Agent<'_> {
    /// Edits files, commits them on a Zipf-distributed branch, and pushes.
    pub(super) fn push_commit(&self, random: &mut impl Rng) -> Result<Push> {
        let tree = &self.expectation.tree;
        let change = Change::generate(tree, random, |key| {
            self.expectation.read_file(&self.root, key).ok()?
        });
        change.apply(tree, &self.root)?;
        let branch = format!("task-{}", sample_zipf(random, BRANCH_COUNT));
        let output =
            self.run_command(&["commit", "--push", "-m", "Edit files", "--branch", &branch])?;
        let mut push = read_push(&output, "commit", change.0.keys().copied().collect())?;
        push.measurements.insert(
            "commit_new_kilobytes".into(),
            change.count_bytes() as f64 / 1000.0,
        );
        Ok(push)
    }

    /// Merges `theirs` into `ours`, resolves any conflict by keeping both sides' lines, and pushes.
    pub(super) fn push_merge(&self, ours: &Head, theirs: &Head) -> Result<Push> {
        let (status, mut output) = self.weir.run_unchecked(
            &self.root,
            &["merge", "--push", "--timeout", TIMEOUT_SECONDS, &theirs.id],
        )?;
        ensure!(
            status == 0 || status == CONFLICT_EXIT_STATUS,
            "weir merge exited with {status}: {output}"
        );
        let conflicts = output["conflicts"].as_array().cloned().unwrap_or_default();
        let mut changed_keys = ours.overlay.find_differences(&theirs.overlay);
        if status == CONFLICT_EXIT_STATUS {
            for conflict in &conflicts {
                changed_keys.insert(self.resolve_conflict(get_text(conflict, "path")?)?);
            }
            output = self.run_command(&["commit", "--push", "-m", "Resolve conflicts"])?;
        }
        let mut push = read_push(&output, "merge", changed_keys)?;
        push.merged_head = Some(theirs.clone());
        push.measurements
            .insert("merge_conflict_count".into(), conflicts.len() as f64);
        let is_new = push.id != ours.id && push.id != theirs.id;
        push.measurements.insert(
            "merge_new_manifest_count".into(),
            f64::from(u8::from(is_new)),
        );
        Ok(push)
    }

    fn resolve_conflict(&self, path: &str) -> Result<FileKey> {
        let key = self
            .expectation
            .tree
            .parse_path(path)
            .with_context(|| format!("conflict in unknown file {path}"))?;
        if let Some(content) = self.expectation.read_file(&self.root, key)? {
            // No generated line starts with a character of a conflict marker.
            let lines = content
                .split_inclusive(|&byte| byte == b'\n')
                .filter(|line| !b"<|=>".contains(&line[0]));
            fs::write(self.root.join(path), lines.collect::<Vec<_>>().concat())?;
        }
        Ok(key)
    }

    /// Returns the head that `push` made from `previous`, by reading the working tree.
    pub(super) fn read_head(&self, previous: &Head, push: &Push) -> Result<Head> {
        let mut overlay = Overlay::clone(&previous.overlay);
        for &key in &push.changed_keys {
            overlay.set_file(key, self.expectation.read_file(&self.root, key)?.as_deref());
        }
        if let Some(theirs) = &push.merged_head {
            self.expectation
                .check_merge(&previous.overlay, &theirs.overlay, &overlay)?;
        }
        Ok(Head {
            id: push.id.clone(),
            overlay: overlay.into(),
        })
    }

    /// Removes the files that a failed commit left untracked, which a checkout keeps.
    fn remove_untracked_files(&self) -> Result<()> {
        let status = self.run_command(&["status"])?;
        let mut added = status["changes"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|change| change["kind"] == "added");
        added.try_for_each(|change| Ok(fs::remove_file(self.root.join(get_text(change, "path")?))?))
    }

    /// Waits for `id` and checks it out.
    pub(super) fn check_out(&self, id: &str) -> Result<Measurements> {
        let output = self.run_command(&["checkout", id])?;
        ensure!(output["id"] == id, "weir checkout {id} answered {output}");
        let mut measurements = read_timings(&output, "checkout");
        measurements.extend(
            output["changed_file_count"]
                .as_f64()
                .map(|count| ("checkout_file_count".into(), count)),
        );
        Ok(measurements)
    }

    /// Checks every file that the checkout from `previous` to `head` had to change.
    pub(super) fn verify_checkout(&self, previous: &Head, head: &Head) -> Result<()> {
        let mut keys = previous.overlay.find_differences(&head.overlay).into_iter();
        keys.try_for_each(|key| self.expectation.check_file(&self.root, &head.overlay, key))
    }

    /// Discards whatever the agent was doing, and checks out `id`. It leaves `main`, whose head must stay the
    /// initial tree for later runs.
    pub(super) fn reset(&self, id: &str) -> Result<()> {
        self.run_command(&["checkout", "--force", id, "--new-branch", "agent"])?;
        self.remove_untracked_files()
    }

    fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        self.weir.run(
            &self.root,
            &[arguments, &["--timeout", TIMEOUT_SECONDS]].concat(),
        )
    }
}

fn read_push(output: &Value, command: &str, changed_keys: BTreeSet<FileKey>) -> Result<Push> {
    let hubs: BTreeSet<&str> = output["acknowledged_by"]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(Value::as_str)
        .collect();
    ensure!(
        hubs.len() >= 2,
        "the push names fewer than two hubs: {output}"
    );
    Ok(Push {
        id: get_text(output, "id")?.to_owned(),
        changed_keys,
        merged_head: None,
        measurements: read_timings(output, command),
    })
}

fn read_timings(output: &Value, command: &str) -> Measurements {
    let stages = output["timings"].as_object().into_iter().flatten();
    let convert_stage = |(stage, microseconds): (&String, &Value)| {
        let stage = stage.trim_end_matches("_microseconds");
        Some((
            format!("{command}_{stage}_ms"),
            microseconds.as_f64()? / 1000.0,
        ))
    };
    stages.filter_map(convert_stage).collect()
}
