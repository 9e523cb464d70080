//! One agent's loop, as docs/guide/agents.md gives it.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::Rng;
use serde_json::Value;

use super::model::{CHANGELOG_PATH, Edit, Model, Region, generate_region_text};
use crate::process::{Weir, get_text};

const CONFLICT_EXIT_STATUS: i32 = 3;
const RETRY_EXIT_STATUS: i32 = 4;
/// An agent that has repeated one command for this long has starved.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// What one task changes.
pub(super) struct Task {
    pub branch: String,
    /// The first may be shared with other tasks.
    pub regions: Vec<Region>,
    /// The other tasks that change the first region from the same text.
    pub competitor_count: usize,
    pub changelog_line: Option<String>,
}

/// A task that is committed and pushed.
pub(super) struct Commit {
    id: String,
    edits: Vec<Edit>,
    /// The duration of `pull` and `checkout`.
    pub start_duration: Duration,
}

/// An acknowledged landing.
pub(super) struct Landing {
    pub id: String,
    pub source_id: String,
    /// The start and end of each command that requested it. All but the last found a conflict.
    pub attempts: Vec<(Instant, Instant)>,
}

/// Drives the working tree of a scoped leaf.
pub(super) struct Agent<'a> {
    pub index: usize,
    pub root: PathBuf,
    pub weir: &'a Weir,
    pub model: &'a Mutex<Model>,
}

impl Agent<'_> {
    /// Starts from `main`, which must have every acknowledged landing, and commits the task.
    pub(super) fn commit_task(&self, task: &Task, random: &mut impl Rng) -> Result<Commit> {
        let last_changelog_line = self.model.lock().get_last_changelog_line();
        let start_time = Instant::now();
        while self.run_command(&["pull"])?["tips_confirmed"] != true {
            ensure!(
                start_time.elapsed() < RETRY_TIMEOUT,
                "no pull confirmed the tips in {RETRY_TIMEOUT:?}"
            );
        }
        self.run_command(&["checkout", "main", "--new-branch", &task.branch])?;
        let start_duration = start_time.elapsed();

        let changelog = fs::read_to_string(self.root.join(CHANGELOG_PATH))?;
        if let Some(line) = last_changelog_line {
            ensure!(
                changelog.contains(&line),
                "a pulled main lacks the acknowledged {line:?}"
            );
        }
        if let Some(line) = &task.changelog_line {
            fs::write(self.root.join(CHANGELOG_PATH), changelog + line)?;
        }
        let mut edits = Vec::new();
        for &region in &task.regions {
            let edit = Edit {
                region,
                old_text: self.read_region(region)?,
                new_text: generate_region_text(random),
            };
            let expected = self.model.lock().get_text(region);
            ensure!(
                edit.old_text == expected,
                "a pulled main has {:?} in {region:?}, expected {expected:?}",
                edit.old_text
            );
            self.write_region(&edit)?;
            edits.push(edit);
        }
        let output = self.run_command(&["commit", "--push", "-m", &task.branch])?;
        Ok(Commit {
            id: get_text(&output, "id")?.to_owned(),
            edits,
            start_duration,
        })
    }

    /// Lands `commit`, resolves each conflict in about `resolution_duration`, and updates the model.
    pub(super) fn land_task(
        &self,
        task: &Task,
        mut commit: Commit,
        resolution_duration: Duration,
        random: &mut impl Rng,
    ) -> Result<Landing> {
        let mut attempts = Vec::new();
        let id = loop {
            let (arguments, id_field): (&[&str], _) = if attempts.is_empty() {
                (&["land"], "id")
            } else {
                (&["commit", "--push"], "landing_id")
            };
            let start_time = Instant::now();
            let (status, output) = self.run_with_retries(arguments)?;
            attempts.push((start_time, Instant::now()));
            if status == 0 {
                break get_text(&output, id_field)?.to_owned();
            }
            let edit = &mut commit.edits[0];
            let conflicts = output["conflicts"]
                .as_array()
                .map_or(&[][..], Vec::as_slice);
            let is_predicted = attempts.len() <= task.competitor_count
                && matches!(conflicts, [conflict] if conflict["path"] == edit.region.get_path());
            ensure!(
                is_predicted,
                "attempt {} has a conflict that no other task explains: {output}",
                attempts.len()
            );
            thread::sleep(resolution_duration.mul_f64(random.random_range(0.5..1.5)));
            self.resolve_conflict(edit, random)?;
        };
        let mut model = self.model.lock();
        for edit in &commit.edits {
            model.record_edit(edit)?;
        }
        if let Some(line) = &task.changelog_line {
            model.record_changelog_line(line.clone());
        }
        Ok(Landing {
            id,
            source_id: commit.id,
            attempts,
        })
    }

    /// Replaces the conflict in `edit`'s region in this agent's own way, and updates `edit`.
    fn resolve_conflict(&self, edit: &mut Edit, random: &mut impl Rng) -> Result<()> {
        let conflict = self.read_region(edit.region)?;
        let mut sections = Vec::new();
        for line in conflict.split_inclusive('\n') {
            if line.starts_with(['<', '|', '=', '>']) {
                sections.push(String::new());
            } else {
                *sections
                    .last_mut()
                    .with_context(|| format!("{conflict:?} starts with no marker"))? += line;
            }
        }
        let main_text = match &sections[..] {
            [own, base, other, end] | [other, base, own, end]
                if *own == edit.new_text && *base == edit.old_text && end.is_empty() =>
            {
                other
            }
            _ => bail!("{conflict:?} is not a conflict of {edit:?}"),
        };
        let kept_text = match self.index % 4 {
            0 => edit.new_text.clone(),
            1 => main_text.clone(),
            2 => main_text.clone() + &edit.new_text,
            _ => generate_region_text(random),
        };
        // With a suffix on each line, no two versions of a region share a line.
        edit.new_text = kept_text.replace('\n', &format!(" // {:x}\n", random.random::<u32>()));
        edit.old_text.clone_from(main_text);
        self.write_region(edit)
    }

    fn read_region(&self, region: Region) -> Result<String> {
        let content = fs::read_to_string(self.root.join(region.get_path()))?;
        Ok(content[region.find_range(&content)?].to_owned())
    }

    fn write_region(&self, edit: &Edit) -> Result<()> {
        let path = self.root.join(edit.region.get_path());
        let mut content = fs::read_to_string(&path)?;
        content.replace_range(edit.region.find_range(&content)?, &edit.new_text);
        Ok(fs::write(path, content)?)
    }

    /// Runs a command that must not find a conflict.
    pub(super) fn run_command(&self, arguments: &[&str]) -> Result<Value> {
        let (status, output) = self.run_with_retries(arguments)?;
        ensure!(status == 0, "{arguments:?} found a conflict: {output}");
        Ok(output)
    }

    /// Repeats a command until it succeeds or finds a conflict.
    fn run_with_retries(&self, arguments: &[&str]) -> Result<(i32, Value)> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.weir.run_unchecked(&self.root, arguments)? {
                result @ (0 | CONFLICT_EXIT_STATUS, _) => return Ok(result),
                (RETRY_EXIT_STATUS, _) if Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(10))
                }
                (status, output) => bail!("{arguments:?} exited with {status}: {output}"),
            }
        }
    }
}
