//! After random git commands, `weir commit` records what `git add --all && git commit --all` would, or refuses.

use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{GitUser, land_task, start_project};
use crate::support::Agent;

const STEP_COUNT: usize = 150;
const PATHS: [&str; 5] = [
    "library.txt",
    "source/main.txt",
    "other/file.txt",
    "forced.log",
    "source/forced.log",
];
/// `PATH` stands for one of [`PATHS`], and `NEW` for an unused branch name. Any command may be refused.
const ACTIONS: &[&str] = &[
    "edit PATH",
    "edit PATH",
    "delete PATH",
    "edit PATH; git add --force PATH",
    "edit PATH; git add --force --intent-to-add PATH",
    "git rm --cached --force PATH",
    "git add --all",
    "git commit --all -m Private",
    "git commit --amend --allow-empty -m Amended",
    "git update-index --skip-worktree PATH; edit PATH",
    "git update-index --assume-unchanged PATH; edit PATH",
    "git update-index --no-skip-worktree PATH; git update-index --no-assume-unchanged PATH",
    "git update-index --index-version 4; git update-index --split-index",
    "git sparse-checkout set source",
    "git sparse-checkout set --sparse-index other",
    "git sparse-checkout disable",
    "edit PATH; git stash; edit PATH; git commit --all -m Private; git stash pop",
    "git stash pop",
    "git branch --force kept",
    "git checkout -b NEW kept",
    "git merge --no-edit kept",
    "git merge --no-commit --no-ff kept",
    "git cherry-pick kept",
    "git revert --no-edit HEAD",
    "git rebase kept",
    "git rebase --abort; git merge --abort; git cherry-pick --abort",
    "git reset",
    "git reset --soft HEAD~1",
    "git reset --hard",
    "git branch --force kept; git reset --hard HEAD~1",
    "weir checkout --new-branch NEW",
    "weir checkout main --new-branch NEW --force",
    "weir merge main",
    "weir commit -m Part PATH",
];
/// A text from each error that git's state can justify.
const REFUSALS: [&str; 7] = [
    "is in progress",
    "unresolved conflicts",
    "markers remain",
    "would hide changes",
    "no longer tracks",
    "would undo the changes",
    "descends from no commit",
];

#[test]
fn commit_records_what_git_would_or_is_refused() {
    let seed_factor: u64 =
        std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..4 * seed_factor {
        run_sequence(seed);
    }
}

fn run_sequence(seed: u64) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let (cluster, other) = start_project();
    land_task(&other, "base", &["other/file.txt"]);
    let agent = cluster.clone_agent("agent", &["--no-daemon"][..seed as usize % 2]);
    agent.run_json(&["checkout", "main", "--new-branch", "task"]);
    let (mut log, mut commit_count) = (Vec::new(), 0);
    for step in 0..STEP_COUNT {
        let action = ACTIONS
            .choose(&mut random)
            .unwrap()
            .replace("PATH", PATHS.choose(&mut random).unwrap())
            .replace("NEW", &format!("task-{step}"));
        // git 2.47 crashes on a sparse index with `--intent-to-add`. It does not support a split one.
        let action = match seed / 2 % 2 {
            0 => action.replace(" --sparse-index", ""),
            _ => action
                .replace(" --split-index", "")
                .replace(" --intent-to-add", ""),
        };
        for command in action.split("; ") {
            match command.split_once(' ').unwrap() {
                ("git", command_line) => drop(agent.try_git(command_line)),
                ("weir", command_line) => drop(agent.run(&Vec::from_iter(command_line.split(' ')))),
                ("edit", path) => agent.write_file(path, format!("{}\n", log.len())),
                (_, path) => drop(fs::remove_file(agent.directory.join(path))),
            }
            log.push(command.to_owned());
        }
        if random.random_ratio(1, 3) {
            agent.write_file("step.txt", format!("{step}\n"));
            log.push("weir commit".to_owned());
            commit_count += usize::from(check_commit(&agent, &format!("seed {seed}: {log:#?}")));
        }
    }
    assert!(
        commit_count >= 5,
        "seed {seed}: only {commit_count} commits succeeded"
    );
}

/// Returns whether the commit succeeded.
fn check_commit(agent: &Agent, description: &str) -> bool {
    let conflicted_paths = agent.run_git("diff --name-only --diff-filter=U");
    let has_markers = conflicted_paths.split_whitespace().any(|path| {
        fs::read_to_string(agent.directory.join(path)).is_ok_and(|text| text.contains("<<<<<<<"))
    });
    let index_path = agent.directory.join(".git/index");
    let saved_path = index_path.with_extension("saved");
    // git replaces the index, so the link keeps the original, with its mtime.
    fs::hard_link(&index_path, &saved_path).unwrap();
    agent.run_git("add --all --sparse");
    let expected = agent.run_git(&format!("ls-tree -r {}", agent.run_git("write-tree")));
    fs::rename(&saved_path, &index_path).unwrap();
    let _ = fs::remove_file(saved_path);

    let outcome = agent.run(&["commit", "-m", "Task"]);
    if outcome.exit_status != Some(0) {
        let is_justified = REFUSALS.iter().any(|text| outcome.stderr.contains(text));
        assert!(is_justified, "{description} {}", outcome.stderr);
        return false;
    }
    assert!(!has_markers, "{description}");
    assert_eq!(agent.run_git("ls-tree -r HEAD"), expected, "{description}");
    assert_eq!(agent.run_git("status --short"), "", "{description}");
    true
}
