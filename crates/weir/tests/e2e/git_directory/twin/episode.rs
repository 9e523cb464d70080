//! Runs each step in the weir tree and in the twin, and compares them.

use std::fs;

use super::actions::{Action, FORMATTING_SCRIPT, Step};
use super::repository::{Twin, read_files};
use crate::git_directory::{GitUser, start_task};
use crate::support::{Agent, Cluster, Outcome};

/// Both agents edit its lines, which are far enough apart to merge.
const SHARED_FILE: &str = "shared";
const SHARED_LINE_COUNT: usize = 2;
const CONFLICT_EXIT_STATUS: i32 = 3;

/// Why a step ended early.
enum Interruption {
    /// weir refused, which is never wrong. The episode continues with a new task.
    Refusal,
    /// weir accepted something that git does not give.
    Difference(String),
}

type StepResult = Result<(), Interruption>;

pub(super) struct Episode {
    tree: Agent,
    other: Agent,
    twin: Twin,
    cluster: Cluster,
    kept_branches: Vec<String>,
    hook_script: Option<&'static str>,
    /// The current step's name for files, branches and messages.
    name: String,
    /// The commands so far.
    pub log: Vec<String>,
    /// What has happened, for the statistics of a run.
    pub events: Vec<&'static str>,
}

fn format_shared_file(value: &str) -> String {
    let format_section = |index| format!("begin {index}\nvalue {index} {value}\nend {index}\n");
    (0..SHARED_LINE_COUNT).map(format_section).collect()
}

fn edit_shared_file(agent: &Agent, choice: usize, value: &str) {
    let prefix = format!("value {} ", choice % SHARED_LINE_COUNT);
    let text = fs::read_to_string(agent.directory.join(SHARED_FILE)).unwrap_or_default();
    let lines = text.lines().map(|line| match line.starts_with(&prefix) {
        true => format!("{prefix}{value}\n"),
        false => format!("{line}\n"),
    });
    agent.write_file(SHARED_FILE, String::from_iter(lines));
}

fn is_success(outcome: &Outcome) -> bool {
    outcome.exit_status == Some(0)
}

impl Episode {
    pub(super) fn start(clone_options: &[&str]) -> Self {
        let cluster = Cluster::start(2);
        let other = cluster.clone_agent("other", &[]);
        other.write_file(SHARED_FILE, format_shared_file("root"));
        other.commit_and_push("Root");
        // From here on its `.git` has the same root as the tree's.
        other.run_git("branch root");
        Self {
            tree: cluster.clone_agent("tree", clone_options),
            twin: Twin::create(&cluster.get_root().join("twin"), &other),
            other,
            cluster,
            kept_branches: Vec::new(),
            hook_script: None,
            name: String::new(),
            log: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Returns the first difference as an error.
    pub(super) fn run(&mut self, steps: &[Step]) -> Result<(), String> {
        for (index, step) in steps.iter().enumerate() {
            self.name = format!("n{index:02}");
            self.log.push(format!("{}: {:?}", self.name, step.action));
            let mut result = self.run_step(*step);
            if matches!(result, Err(Interruption::Refusal)) {
                self.events.push("weir refuses");
                self.name.push_str("-again");
                // A forced checkout keeps untracked files, which a hook may have edited.
                for agent in self.list_trees() {
                    agent.run_git("clean --force");
                }
                result = self.run_step(Step {
                    action: Action::StartTask,
                    ..*step
                });
            }
            match result {
                Err(Interruption::Difference(description)) => return Err(description),
                Err(Interruption::Refusal) => return Err("a forced checkout failed".to_owned()),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    fn list_trees(&self) -> [&Agent; 2] {
        [&self.tree, &self.twin.tree]
    }

    fn run_step(&mut self, Step { action, choice }: Step) -> StepResult {
        match action {
            Action::LandAddition | Action::LandDeletion | Action::LandEdit => {
                return self.land_other_task(action, choice);
            }
            Action::StartTask | Action::SwitchTask => {
                self.tree.run_json(&["pull"]);
                self.start_task(&["--force"][..usize::from(action == Action::StartTask)])?;
            }
            Action::KeepBranch => {
                for agent in self.list_trees() {
                    agent.run_git(&format!("branch {}", self.name));
                }
                self.kept_branches.push(self.name.clone());
            }
            Action::CommitPrivately | Action::EditPrivately => {
                for agent in self.list_trees() {
                    match action {
                        Action::EditPrivately => edit_shared_file(agent, choice, &self.name),
                        _ => agent.write_file(&self.name, &self.name),
                    }
                }
                self.commit_privately();
            }
            Action::Commit => self.commit()?,
            Action::Merge => self.commit().and_then(|()| self.merge_main())?,
            Action::Land => self.commit().and_then(|()| self.land())?,
            Action::InstallHook(script) => {
                let path = self.tree.directory.join(".git/hooks/pre-commit");
                crate::support::write_executable(&path, &format!("#!/bin/sh\n{script}\n"));
                self.hook_script = Some(script);
            }
            Action::Git(template) => self.run_git_command(template, choice)?,
            Action::Outage(templates) => {
                self.tree.run_json(&["pull"]);
                self.cluster.stop();
                self.events.push("the hubs stop");
                let result = self
                    .start_task(&["--force", "--timeout", "1"])
                    .and_then(|()| {
                        (templates.iter())
                            .try_for_each(|template| self.run_git_command(template, choice))
                    });
                self.cluster.restart();
                self.tree.run_json(&["pull"]);
                result?;
            }
        }
        self.compare_files(&self.tree)
    }

    fn compare_files(&self, agent: &Agent) -> StepResult {
        let (mut actual, mut expected) = (read_files(agent), read_files(&self.twin.tree));
        let common_files = actual.extract_if(.., |name, text| expected.get(name) == Some(text));
        for (name, _) in Vec::from_iter(common_files) {
            expected.remove(&name);
        }
        if actual == expected {
            return Ok(());
        }
        let description = format!("weir has {actual:?}, and git has {expected:?}");
        Err(Interruption::Difference(description))
    }

    /// Runs `weir ARGUMENTS` in the tree, and returns whether it stopped at a conflict.
    fn run_weir(&mut self, arguments: &[&str]) -> Result<bool, Interruption> {
        let outcome = self.tree.run(arguments);
        if !is_success(&outcome) {
            let line = outcome.stderr.lines().next().unwrap_or_default();
            self.log.push(format!("  weir {}: {line}", arguments[0]));
        }
        match outcome.exit_status {
            Some(0) => Ok(false),
            Some(CONFLICT_EXIT_STATUS) if matches!(arguments[0], "merge" | "land") => Ok(true),
            _ => Err(Interruption::Refusal),
        }
    }

    fn land_other_task(&mut self, action: Action, choice: usize) -> StepResult {
        start_task(&self.other, &format!("other-{}", self.name));
        let mut names = Vec::from_iter(read_files(&self.other).into_keys().rev());
        names.retain(|name| name != SHARED_FILE);
        match action {
            Action::LandDeletion if !names.is_empty() => {
                let name = &names[choice % names.len().min(2)];
                self.log.push(format!("  deletes {name}"));
                fs::remove_file(self.other.directory.join(name)).unwrap();
            }
            Action::LandEdit if self.other.directory.join(SHARED_FILE).exists() => {
                edit_shared_file(&self.other, choice, &self.name);
            }
            _ => self.other.write_file(&self.name, &self.name),
        }
        self.other.run_json(&["commit", "-m", &self.name]);
        self.twin.land_files(&self.other, &self.name);
        self.other.run_json(&["land"]);
        Ok(())
    }

    fn start_task(&mut self, options: &[&str]) -> StepResult {
        let branch = format!("task-{}", self.name);
        self.run_weir(&[&["checkout", "main", "--new-branch", &branch], options].concat())?;
        (self.twin.tree).run_git(&format!(
            "checkout --force -b {branch} {}",
            self.twin.tip_id
        ));
        self.twin.move_head("HEAD");
        Ok(())
    }

    fn commit_privately(&self) {
        for agent in self.list_trees() {
            agent.run_git("add --all");
            agent.try_git(&format!("commit --no-verify -m {}", self.name));
        }
    }

    fn commit(&mut self) -> StepResult {
        for agent in self.list_trees() {
            agent.write_file(&self.name, format!("{} draft", self.name));
        }
        self.commit_files(&["HEAD"])
    }

    /// `start_ids` are the parents that `git commit` would record in the twin.
    fn commit_files(&mut self, start_ids: &[&str]) -> StepResult {
        self.run_weir(&["commit", "-m", &self.name.clone(), "--push"])?;
        if !is_success(&self.twin.tree.try_git("symbolic-ref HEAD")) {
            let description = "weir pushed a detached HEAD, for which git has no destination";
            return Err(Interruption::Difference(description.to_owned()));
        }
        if self.hook_script == Some(FORMATTING_SCRIPT) {
            for (name, text) in read_files(&self.twin.tree) {
                (self.twin.tree).write_file(name, text.replace("draft", "final"));
            }
        }
        self.events.push(match self.hook_script {
            Some(_) => "weir commits with a hook",
            None => "weir commits",
        });
        self.twin.commit_files(start_ids, &self.name);
        self.compare_files(&self.tree)
    }

    fn merge_main(&mut self) -> StepResult {
        self.tree.run_json(&["pull"]);
        let has_conflict = self.run_weir(&["merge", "main"])?;
        self.finish_merge(has_conflict)
    }

    /// Merges the tip in the twin too, and gives a conflict of the shared file one resolution in both.
    fn finish_merge(&mut self, has_conflict: bool) -> StepResult {
        let tip_id = self.twin.tip_id.clone();
        let command_line = format!("merge --no-commit --no-ff {tip_id}");
        match (
            has_conflict,
            is_success(&self.twin.tree.try_git(&command_line)),
        ) {
            (true, true) => Err(Interruption::Refusal),
            (false, false) => Err(Interruption::Difference("only git conflicts".to_owned())),
            (true, false) => {
                self.resolve_conflicts();
                self.events.push("a conflict of weir is resolved");
                self.commit_files(&["HEAD", &tip_id])
            }
            (false, true) => {
                if is_success(&self.twin.tree.try_git("rev-parse --verify MERGE_HEAD")) {
                    self.twin.commit_files(&["HEAD", &tip_id], &self.name);
                }
                Ok(())
            }
        }
    }

    /// Gives each file that conflicts in the twin the same new content in both.
    fn resolve_conflicts(&self) {
        let names = self.twin.tree.run_git("diff --name-only --diff-filter=U");
        for name in names.split_whitespace() {
            for agent in self.list_trees() {
                agent.write_file(name, format_shared_file(&format!("{}-resolved", self.name)));
            }
        }
    }

    fn land(&mut self) -> StepResult {
        self.tree.run_json(&["pull"]);
        if self.run_weir(&["land"])? {
            self.finish_merge(true)?;
            self.tree.run_json(&["land"]);
        }
        if !self.twin.land_head(&self.name) {
            return Err(Interruption::Difference("only git conflicts".to_owned()));
        }
        self.events.push("weir lands");
        // The tree is at the new tip, so the step ends by comparing the files of `main`.
        self.start_task(&[])
    }

    /// Returns the command of `template` for the tree, and that for the twin.
    fn expand_template(&self, template: &str, kept_branch: &str) -> [String; 2] {
        let command_line = template
            .replace("KEPT", kept_branch)
            .replace("NEW", &format!("task-{}", self.name));
        let [in_tree, in_twin] = self.list_trees().map(|agent| {
            if !template.contains("BASE") {
                return command_line.clone();
            }
            let outcome = agent.try_git(&format!("merge-base HEAD {kept_branch}"));
            command_line.replace("BASE", &format!("{}^0", outcome.get_text().trim()))
        });
        if template.contains("EXPORT") {
            self.other.run_json(&["pull"]);
            self.other.run_json(&["git", "export", "../export"]);
        } else if template.contains("SIBLING") {
            start_task(&self.other, &format!("other-{}", self.name));
        }
        let twin_source = format!(". {}", self.twin.tip_id);
        [
            in_tree
                .replace("EXPORT", "../export")
                .replace("SIBLING", "../other"),
            in_twin
                .replace("EXPORT main", &twin_source)
                .replace("SIBLING main", &twin_source),
        ]
    }

    /// Whether `command_line` applies a commit that says that it stands for omitted ones, or names its parent. The twin
    /// has no such commit.
    fn is_using_gap_commit(&self, command_line: &str) -> bool {
        let words = Vec::from_iter(command_line.split(' '));
        let mut names = Vec::from_iter(words.iter().filter_map(|word| word.strip_suffix("~1")));
        if matches!(words[0], "revert" | "cherry-pick") {
            names.extend(words.last().filter(|name| !name.contains("..")));
        }
        let read_author = |name| self.tree.try_git(&format!("log -1 --format=%an {name}"));
        names
            .iter()
            .any(|name| read_author(name).get_text() == "weir\n")
    }

    /// Whether `command_line` rebases onto an ancestor that lacks landings. Plain git then flattens those, since they are
    /// merges, where the tree's linear history needs no rebase.
    fn is_flattening_landings(&self, command_line: &str) -> bool {
        let Some(base) = command_line.strip_prefix("rebase ") else {
            return false;
        };
        let twin = &self.twin.tree;
        let is_ancestor = |left, right| {
            is_success(&twin.try_git(&format!("merge-base --is-ancestor {left} {right}")))
        };
        let fork_id = twin
            .try_git(&format!("merge-base HEAD {}", self.twin.tip_id))
            .get_text();
        is_ancestor(base, "HEAD") && !is_ancestor(fork_id.trim(), base)
    }

    /// A command that fails in either is undone in both, except for a conflict of `git merge` in both.
    fn run_git_command(&mut self, template: &str, choice: usize) -> StepResult {
        let branch_index = choice % self.kept_branches.len().max(1);
        let kept_branch = self.kept_branches.get(branch_index);
        let command_lines = self.expand_template(template, kept_branch.map_or("main", |name| name));
        if self.is_using_gap_commit(&command_lines[0])
            || self.is_flattening_landings(&command_lines[1])
        {
            self.events.push("git has no equivalent, and is skipped");
            return Ok(());
        }
        let trees = self.list_trees();
        let old_ids = trees.map(|agent| agent.run_git("rev-parse HEAD"));
        let successes = [0, 1].map(|index| {
            let command_line = format!("-c core.editor=: {}", command_lines[index]);
            is_success(&trees[index].try_git(&command_line))
        });
        let list_conflicts = |agent: &Agent| agent.run_git("diff --name-only --diff-filter=U");
        let has_same_conflict = successes == [false; 2]
            && template.starts_with("merge")
            && matches!(trees.map(list_conflicts), [left, right] if left == right && !left.is_empty());
        if has_same_conflict {
            self.resolve_conflicts();
        } else if successes != [true; 2] {
            for (agent, old_id) in trees.iter().zip(&old_ids) {
                for command in ["rebase", "cherry-pick"] {
                    agent.try_git(&format!("{command} --abort"));
                }
                agent.run_git(&format!("reset --hard {old_id}"));
            }
        } else if template.contains("--amend") {
            self.twin.record_amendment(&old_ids[1]);
        }
        self.commit_privately();
        let event = match successes {
            _ if has_same_conflict => "a conflict of git is resolved",
            [true, true] => "git succeeds in both",
            [true, false] => "git fails in the twin",
            [false, true] => "git fails in the tree",
            [false, false] => "git fails in both",
        };
        self.log
            .push(format!("  git {}: {event}", command_lines[0]));
        self.events.push(event);
        let result = self.compare_files(&self.tree);
        if result.is_err() {
            self.tree.write_file("probe", "");
            let outcome = self.run_weir(&["commit", "--dry-run", "--timeout", "1"]);
            fs::remove_file(self.tree.directory.join("probe")).unwrap();
            outcome.inspect_err(|_| self.events.push("git's files differ, and weir refuses"))?;
        }
        result
    }
}
