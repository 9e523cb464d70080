//! A `.git` that 0.4.0 or 0.5.0 made is migrated once. `fixtures/create-git-directories.sh` wrote the trees.

use std::fs;

use super::{GitUser, list_changed_paths, read_from_main};
use crate::compatibility::unpack_release;
use crate::support::{Agent, Cluster, get_string};

const VERSIONS: [&str; 2] = ["0.4.0", "0.5.0"];
const TREE_NAMES: [&str; 5] = ["plain", "private", "scoped", "submodule", "rebased"];

fn start_release(version: &str) -> (Cluster, [Agent; 5]) {
    let cluster = unpack_release(&format!("{version}-git-directories"), &TREE_NAMES);
    cluster.restart();
    let agents = TREE_NAMES.map(|name| Agent::new(cluster.get_root().join(name), name));
    (cluster, agents)
}

#[track_caller]
fn assert_export_is_unrelated(cluster: &Cluster, agent: &Agent) {
    let reader = cluster.clone_agent(&format!("reader-{}", agent.run_git("rev-parse HEAD")), &[]);
    reader.run_json(&["git", "export", "../export", "--branch", "main"]);
    let outcome = agent.try_git("pull --no-rebase ../export main");
    assert!(outcome.stderr.contains("unrelated"), "{outcome:?}");
}

#[test]
fn migration_keeps_settings_flags_hooks_and_unpushed_work() {
    for version in VERSIONS {
        let (cluster, [plain, private, scoped, ..]) = start_release(version);
        let commands = [&["daemon", "start"][..], &["status"], &["pull"]];
        for (agent, command) in [plain, private, scoped].iter().zip(commands) {
            let name = agent.directory.file_name().unwrap().to_str().unwrap();
            let old_start_id = agent.run_git("rev-parse start");
            agent.run_json(command);
            assert_ne!(agent.run_git("rev-parse start"), old_start_id, "{name}");
            assert_eq!(agent.run_git("show start:obsolete"), "obsolete");
            assert_eq!(agent.run_git("config user.setting"), "kept");
            assert_eq!(agent.run_git("status --short"), format!("A {name}-staged"));
            assert!(agent.try_git("fetch").stderr.contains("`weir pull`"));
            agent.run_git("fsck --strict");

            agent.commit_and_push("Finish");
            assert!(agent.directory.join(".git/hook-ran").exists());
            assert_export_is_unrelated(&cluster, agent);
            agent.run_json(&["land"]);
            assert_eq!(agent.read_file("hidden"), "edited\n");
            assert_eq!(read_from_main(agent, "hidden"), "hidden\n");
            assert_eq!(
                read_from_main(agent, &format!("{name}-unpushed")),
                format!("{name}\n")
            );
        }
    }
}

#[test]
fn migration_keeps_private_commits_and_stashes_on_their_true_bases() {
    for version in VERSIONS {
        let (cluster, [_, private, scoped, ..]) = start_release(version);
        for (agent, name) in [(private, "private"), (scoped, "scoped")] {
            let old_ids = agent.run_git("rev-parse HEAD side stash@{0} stash@{1}");
            agent.run_json(&["pull"]);
            agent.run_git("gc --prune=now");
            assert_eq!(
                agent.run_git("rev-parse HEAD side stash@{0} stash@{1}"),
                old_ids
            );
            assert_eq!(
                agent.run_git("rev-parse side~1"),
                agent.run_git("rev-parse start")
            );
            assert_eq!(
                agent.run_git("rev-parse checkpoint^0"),
                agent.run_git("rev-parse HEAD~1")
            );
            let expected_paths = ["committed", "staged"].map(|suffix| format!("{name}-{suffix}"));
            assert_eq!(list_changed_paths(&agent), expected_paths);
            agent.run_git("commit -m Staged");
            assert_export_is_unrelated(&cluster, &agent);

            agent.run_git("merge --no-edit side");
            agent.commit_and_push("Finish");
            agent.run_json(&["land"]);
            assert_eq!(read_from_main(&agent, "side"), "side\n");
            assert!(!agent.directory.join("obsolete").exists());

            // Enough updates to prune the packs.
            for index in 0..18 {
                agent.write_file("counter", format!("{name} {index}"));
                agent.run_json(&["commit", "-m", "Count"]);
            }
            agent.run_git("fsck --strict");
            for path in ["newer-stash", "older-stash"] {
                agent.run_git("stash pop");
                assert_eq!(agent.read_file(path), format!("{path}\n"));
            }
        }
    }
}

#[test]
fn migration_keeps_the_notes_of_commits() {
    for version in VERSIONS {
        let (_cluster, [_, agent, ..]) = start_release(version);
        let names = ["start", "side"];
        for name in names {
            agent.run_git(&format!("notes add -m {name} {name}"));
        }
        agent.run_json(&["status"]);
        agent.run_git("gc --prune=now");
        agent.run_git("fsck --strict");
        for name in names {
            assert_eq!(agent.run_git(&format!("notes show {name}")), name);
        }
    }
}

#[test]
fn commit_that_was_amended_before_the_migration_is_not_taken_for_a_pulled_one() {
    let (_cluster, [_, agent, ..]) = start_release("0.5.0");
    // Only the reflog names the original, which therefore gets no graft.
    let original_id = agent.run_git("commit-tree -p start -m Original start^{tree}");
    agent.run_git("stash");
    agent.run_git(&format!("checkout -b amended {original_id}"));
    agent.write_file("amended", "amended");
    agent.run_git("add amended");
    agent.run_git("commit --amend --no-edit");
    agent.run_json(&["status"]);
    agent.run_git("commit --allow-empty -m Later");
    agent.run_json(&["commit", "-m", "Amended"]);
}

#[test]
fn interrupted_migration_is_completed_by_the_next_command() {
    let (_cluster, [_, agent, ..]) = start_release("0.5.0");
    let old_id = agent.run_git("rev-parse HEAD");
    // The update fails on this directory after it has rewritten git's files.
    let blocking_path = agent.directory.join(".git/info/exclude");
    fs::remove_file(&blocking_path).unwrap();
    fs::create_dir(&blocking_path).unwrap();
    agent.run(&["pull"]);
    assert!(agent.try_git("status").stderr.contains("weir status"));
    fs::remove_dir(blocking_path).unwrap();
    agent.run_json(&["status"]);
    assert_eq!(agent.run_git("rev-parse HEAD"), old_id);
    assert_eq!(
        agent.run_git("merge-base HEAD side"),
        agent.run_git("rev-parse start")
    );
    agent.run_git("fsck --strict");
    assert_eq!(
        list_changed_paths(&agent),
        ["private-committed", "private-staged"]
    );
}

#[test]
fn stopped_rebase_continues_or_aborts_after_the_migration() {
    for option in ["--continue", "--abort"] {
        let (_cluster, [_, agent, ..]) = start_release("0.5.0");
        agent.run_git("commit -m Staged");
        agent.run_git("update-index --no-assume-unchanged hidden");
        agent.run_git("restore hidden");
        assert_eq!(
            agent.try_git("rebase --exec false main side").exit_status,
            Some(1)
        );
        agent.run_json(&["status"]);
        assert!(agent.try_git("fetch").stderr.contains("`weir pull`"));
        agent.run_git(&format!("rebase {option}"));
        assert_eq!(list_changed_paths(&agent), ["side"]);
        assert_eq!(
            agent.directory.join("obsolete").exists(),
            option == "--abort"
        );
        agent.run_git("fsck --strict");
        agent.commit_and_push("Side");
    }
}

#[track_caller]
fn assert_upgrade_is_committed(agent: &Agent) {
    let outcome = agent.try_json(&["commit", "-m", "Moved"]);
    outcome.expect_error(1, "invalid_state");
    agent.run_json(&["commit", "-m", "Moved", "--allow", "lib"]);
    let branch = get_string(&agent.run_json(&["status"]), "branch");
    let stream = agent
        .run(&["git", "export", "--branch", &branch])
        .expect_success();
    assert!(
        stream.contains(&format!("M 160000 {:064} lib\n", 2)),
        "{stream}"
    );
    assert!(!stream.contains("D lib"), "{stream}");
}

#[test]
fn git_carries_the_upgrade_of_a_sha256_submodule_after_the_migration() {
    for command_line in ["merge --squash upgrade", "cherry-pick upgrade"] {
        let (_cluster, [.., agent, _]) = start_release("0.4.0");
        assert_eq!(agent.run_git("ls-tree HEAD lib"), "");
        agent.run_json(&["status"]);
        assert_eq!(agent.run_git("status --short"), "");
        agent.run_git("switch -c moved newest");
        agent.run_git(command_line);
        assert_upgrade_is_committed(&agent);
    }
}

#[test]
fn rebase_that_ignored_a_sha256_submodule_is_refused_until_it_is_repeated() {
    let (_cluster, [.., agent]) = start_release("0.4.0");
    let commit = || agent.try_json(&["commit", "-m", "Rebased"]);
    let error = commit().expect_error(1, "invalid_state");
    assert!(
        get_string(&error, "message").contains("submodule lib"),
        "{error}"
    );
    commit().expect_error(1, "invalid_state");
    agent.run_git("reset --hard ORIG_HEAD");
    agent.run_git("switch -c moved");
    agent.run_git("rebase newest");
    assert_upgrade_is_committed(&agent);
}
