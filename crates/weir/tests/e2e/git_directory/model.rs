//! Random sequences of git and weir commands, while another agent lands.

use rand::SeedableRng;
use rand::seq::IndexedRandom;

use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project};

const STEP_COUNT: usize = 120;
/// `NEW` stands for an unused branch name. Any command may be refused.
const ACTIONS: &[&str] = &[
    "edit",
    "edit; git add --all; git commit -m Private",
    "edit; git commit --all --amend -m Amended",
    "edit; weir commit -m Task",
    "edit; weir commit -m Task --push",
    "edit; git stash --include-untracked",
    "git stash pop",
    "git checkout -b NEW",
    "git branch --force kept",
    "git checkout kept",
    "git branch --force kept; other; weir checkout main --new-branch NEW --force; git checkout kept",
    "git checkout main",
    "git checkout -",
    "git checkout HEAD~1",
    "git reset --hard",
    "git reset --hard HEAD~1",
    "git reset --hard HEAD@{2}",
    "git reset --soft HEAD~1",
    "git reset",
    "git restore .; git clean -fdx",
    "git merge --no-edit main",
    "git merge --no-edit kept",
    "git merge --abort",
    "git rebase main; git rebase --abort",
    "other; weir checkout main --new-branch NEW",
    "other; weir checkout main --new-branch NEW --force",
    "other; weir merge main",
    "weir merge --abort",
    "weir commit -m Task; weir land",
    "edit; weir commit -m Task; other; weir land",
];

#[test]
fn no_sequence_of_commands_reverts_another_agents_landing() {
    let seed_count = std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        run_sequence(seed);
    }
}

fn run_sequence(seed: u64) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let (cluster, other) = start_project();
    let mut other_branches = vec!["other".to_owned()];
    land_task(&other, "other", &["other", "newest"]);
    let options = ["--branch", "main", "--depth", "1", "--no-daemon"];
    let agent = cluster.clone_agent("agent", &options[..[4, 0, 5][seed as usize % 3]]);
    let mut log = Vec::new();
    for step in 0..STEP_COUNT {
        let action = ACTIONS
            .choose(&mut random)
            .unwrap()
            .replace("NEW", &format!("task-{step}"));
        for command in action.split("; ") {
            let mut exit_status = Some(0);
            if let Some(command_line) = command.strip_prefix("git ") {
                exit_status = agent.try_git(command_line).exit_status;
            } else if let Some(command_line) = command.strip_prefix("weir ") {
                let outcome = agent.run(&Vec::from_iter(command_line.split(' ')));
                let is_fault = ["panicked", "cannot update"]
                    .iter()
                    .any(|text| outcome.stderr.contains(text));
                assert!(
                    !is_fault,
                    "seed {seed}: {log:#?} {command}: {}",
                    outcome.stderr
                );
                exit_status = outcome.exit_status;
            } else if command == "edit" {
                agent.write_file(["library.txt", "own.txt"][step % 2], format!("{step}\n"));
            } else {
                let branch = format!("other-{step}");
                land_task(
                    &other,
                    &branch,
                    &[&branch, "newest", "library.txt"][..2 + step % 2],
                );
                other_branches.push(branch);
                agent.run_json(&["pull"]);
            }
            log.push(format!("{command}: {exit_status:?}"));
        }
        // `status` follows git, so it must not run between all pairs of git commands.
        if step % 3 == 0 {
            let status = agent.run_json(&["status"]);
            for change in status["changes"].as_array().unwrap() {
                let is_foreign = change["path"].as_str().unwrap().starts_with("other");
                assert!(
                    !is_foreign || change["kind"] != "deleted",
                    "seed {seed}: {log:#?} {change}"
                );
            }
        }
        if action.contains("land") || action.contains("--push") {
            let newest = format!("{}\n", other_branches.last().unwrap());
            assert_eq!(
                read_from_main(&other, "newest"),
                newest,
                "seed {seed}: {log:#?}"
            );
            let files = other.run(&["files", "main"]).expect_success();
            assert_eq!(
                files.matches("other").count(),
                other_branches.len(),
                "seed {seed}: {log:#?}"
            );
        }
    }
    agent.run_json(&["checkout", "main", "--force"]);
    assert_eq!(
        agent.run_git("ls-files --modified --others --exclude-standard"),
        list_changed_paths(&agent).join(" ")
    );
    agent.run_git("fsck --strict");
}
