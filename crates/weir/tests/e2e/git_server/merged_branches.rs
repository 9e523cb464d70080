//! A merge in git ends no branch.

use std::time::Duration;

use super::branches::{land_and_wait_until_closed, list_open_heads};
use super::{Person, Server, start_repository};
use crate::git_directory::start_task;
use crate::support::{Agent, run_git, wait_until};

/// Returns once the leader has closed what the earlier landings end. It closes sources in order.
fn wait_for_closings(agent: &Agent, branch: &str) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    start_task(agent, branch);
    agent.write_file(branch, "");
    agent.commit_and_push("Work");
    agent.run_json(&["land"]);
    wait_until("the task is closed", || {
        list_open_heads(agent, branch).is_empty()
    });
}

fn push_branch(person: &Person, branch: &str) -> String {
    person.run_git(&["checkout", "-b", branch, "main"]);
    let git_id = person.commit_file(branch, "");
    person.run_git(&["push", "origin", branch]);
    person.run_git(&["checkout", "main"]);
    git_id
}

#[test]
fn branch_from_git_stays_open_after_a_merge_until_land_names_it() {
    let (cluster, agent, _server, person) = start_repository(2);
    start_task(&agent, "agent");
    agent.write_file("agent", "");
    agent.commit_and_push("Work");
    wait_until("the agent's branch is listed", || {
        person.list_remote_branches() == ["agent", "main"]
    });
    let branches = ["merged", "source", "stacked", "task"];
    let git_ids = branches.map(|branch| push_branch(&person, branch));
    person.run_git(&["fetch"]);
    person.run_git(&[
        "merge",
        "--no-ff",
        "--no-edit",
        "merged",
        "task",
        "origin/agent",
    ]);
    person.run_git(&["push", "origin", "main"]);
    person.run_git(&["push", "origin", "source:main"]);
    agent.run_json(&["checkout", "stacked"]);
    start_task(&agent, "child");
    agent.write_file("child", "");
    agent.commit_and_push("Work");
    agent.run_json(&["land"]);
    wait_for_closings(&agent, "first");
    // The next leader closes what it takes for left open.
    cluster.stop();
    cluster.restart();
    wait_for_closings(&agent, "second");
    std::thread::sleep(Duration::from_millis(500));

    let other_server = Server::start(&cluster, "other-server");
    let reader = Person::clone_from(&cluster, &other_server, "reader", [&[], &[]]);
    assert_eq!(
        reader.list_remote_branches(),
        ["main", "merged", "source", "stacked", "task"]
    );
    assert_eq!(
        branches.map(|branch| reader.read_remote_ref(branch)),
        git_ids
    );
    land_and_wait_until_closed(&agent);
}

#[test]
fn repeated_import_keeps_a_merged_branch_and_does_not_reopen_one_that_land_has_named() {
    let (cluster, _agent, _server, person) = start_repository(2);
    let importer = cluster.clone_agent("importer", &[]);
    for branch in ["develop", "task"] {
        person.run_git(&["checkout", "-b", branch, "main"]);
        person.commit_file(branch, "");
    }
    let import = || importer.run_json(&["git", "import", "../person", "--push"]);
    import();
    person.run_git(&["checkout", "main"]);
    person.run_git(&["merge", "--no-ff", "--no-edit", "develop"]);
    import();
    land_and_wait_until_closed(&importer);
    assert_eq!(list_open_heads(&importer, "develop").len(), 1);
    import();
    importer.run_json(&["git", "export", "../exported"]);
    let arguments = ["for-each-ref", "--format=%(refname:short)"];
    let names = run_git(&cluster.get_root().join("exported"), &arguments, b"");
    assert_eq!(names, "develop\nmain\n");
}

#[test]
fn commit_that_only_a_tag_reaches_is_no_open_task() {
    let (cluster, agent, _server, person) = start_repository(2);
    let importer = cluster.clone_agent("importer", &[]);
    for tag in ["pushed", "imported"] {
        person.run_git(&["checkout", "--detach", "main"]);
        let git_id = person.commit_file("version", tag);
        person.run_git(&["tag", tag]);
        if tag == "pushed" {
            person.run_git(&["push", "origin", tag]);
        } else {
            importer.run_json(&["git", "import", "../person", "--push"]);
        }
        assert_eq!(list_open_heads(&importer, &format!("tags/{tag}")), [""; 0]);
        assert_eq!(super::read_file(&agent, tag, "version"), tag);
        assert_eq!(person.read_remote_ref(tag), git_id);
    }
}

#[test]
fn commit_that_only_a_tag_reaches_is_fetched_by_its_manifest_id() {
    let (_cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["checkout", "--detach", "main"]);
    let git_id = person.commit_file("version", "");
    person.run_git(&["tag", "v1"]);
    person.run_git(&["push", "origin", "v1"]);
    agent.run_json(&["pull"]);
    let tags = agent.run_json(&["tag", "--list"]);
    let ref_name = format!("weir/{}", tags["tags"][0]["id"].as_str().unwrap());
    person.run_git(&["fetch", "origin", &ref_name]);
    assert_eq!(person.run_git(&["rev-parse", "FETCH_HEAD"]).trim(), git_id);
}

#[test]
fn branch_below_tags_is_exported_and_listed_beside_the_tag_of_its_name() {
    let (cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["checkout", "-b", "tags/imported", "main"]);
    let git_id = person.commit_file("version", "");
    person.run_git(&["tag", "imported"]);
    for _ in 0..2 {
        agent.run_json(&["git", "import", "../person", "--push"]);
        assert_eq!(list_open_heads(&agent, "tags/imported").len(), 1);
    }
    start_task(&agent, "tags/committed");
    agent.write_file("task", "");
    agent.commit_and_push("Work");
    agent.run_json(&["tag", "committed"]);

    agent.run_json(&["git", "export", "../exported"]);
    let refs = run_git(&cluster.get_root().join("exported"), &["show-ref"], b"");
    for name in ["heads/tags/imported", "tags/imported"] {
        assert!(refs.contains(&format!("{git_id} refs/{name}\n")), "{refs}");
    }
    assert!(refs.contains(" refs/heads/tags/committed\n"), "{refs}");
    wait_until("the server lists both branches", || {
        person.list_remote_branches() == ["main", "tags/committed", "tags/imported"]
    });
}

#[test]
fn import_refuses_a_source_that_dropped_a_commit_which_git_pushed_from_another_branch() {
    let (cluster, agent, _server, person) = start_repository(2);
    let importer = cluster.clone_agent("importer", &["--branch=main", "--depth=1"]);
    let import_arguments = ["git", "import", "../person", "--push"];
    // git's `main` never had a commit that `weir land` has landed.
    push_branch(&person, "landed");
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "landed"]);
    agent.run_json(&["land"]);
    importer.run_json(&import_arguments);

    push_branch(&person, "dropped");
    person.run_git(&["push", "origin", "dropped:main"]);
    agent.run_json(&["pull"]);
    let dropped_id = list_open_heads(&agent, "dropped").remove(0);
    person.commit_file("replacement", "");
    for leaf in [&agent, &importer] {
        let error = (leaf.try_json(&import_arguments)).expect_error(1, "invalid_state");
        assert_eq!(error["id"], dropped_id);
    }
    person.run_git(&["merge", "--no-edit", "dropped"]);
    importer.run_json(&import_arguments);
}

#[test]
fn import_refuses_a_source_whose_dropped_commit_a_forced_push_has_kept() {
    for branch in ["main", "replacement"] {
        let (cluster, agent, _server, person) = start_repository(2);
        let importer = cluster.clone_agent("importer", &[]);
        let import_arguments = ["git", "import", "../person", "--push"];
        person.commit_file("dropped", "");
        person.run_git(&["push"]);
        person.run_git(&["reset", "--hard", "HEAD~1"]);
        for path in ["first", "second"] {
            person.commit_file(path, "");
            person.run_git(&[
                "push",
                "--force",
                "origin",
                &format!("HEAD:refs/heads/{branch}"),
            ]);
            person.run_git(&["push", "--force", "origin", "HEAD:main"]);
            for leaf in [&agent, &importer] {
                leaf.run_json(&["pull"]);
                (leaf.try_json(&import_arguments)).expect_error(1, "invalid_state");
            }
        }
        person.commit_file("third", "");
        importer.run_json(&[&import_arguments[..], &["--allow-divergence"]].concat());
        person.commit_file("fourth", "");
        importer.run_json(&import_arguments);
    }
}

#[test]
fn allowed_divergence_ends_the_refusals_also_without_a_new_commit() {
    for (is_forced_push, clone_options) in [
        (true, &[][..]),
        (false, &[]),
        (true, &["--branch", "main", "--depth", "1"]),
    ] {
        let (cluster, agent, _server, person) = start_repository(2);
        let import_arguments = ["git", "import", "../person", "--push"];
        let dropped_id = person.commit_file("dropped", "");
        person.run_git(&["push"]);
        person.run_git(&["reset", "--hard", "HEAD~1"]);
        if is_forced_push {
            person.commit_file("first", "");
            person.run_git(&["push", "--force"]);
        }
        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        agent.run_json(&["revert", &dropped_id, "--push"]);
        let importer = cluster.clone_agent("importer", clone_options);
        (importer.try_json(&import_arguments)).expect_error(1, "invalid_state");
        importer.run_json(&["git", "import", "../person", "--allow-divergence"]);
        for _ in 0..2 {
            importer.run_json(&[&import_arguments[..], &["--allow-divergence"]].concat());
        }
        importer.run_json(&import_arguments);
        person.commit_file("second", "");
        importer.run_json(&import_arguments);

        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        let has_files =
            ["dropped", "first", "second"].map(|path| agent.directory.join(path).exists());
        assert_eq!(has_files, [false, is_forced_push, true]);
        wait_until("main has no fork", || {
            agent.run_json(&["pull"]);
            list_open_heads(&agent, "main").len() == 1
        });
    }
}

#[test]
fn report_of_a_landing_names_the_git_id_of_its_merge() {
    let (_cluster, agent, _server, person) = start_repository(2);
    agent.write_file("agent", "");
    agent.commit_and_push("Move main");
    person.commit_file("person", "");
    let report = person.try_git(&["push"]).stderr;
    let expected = format!("with the merge {:.12},", person.read_remote_ref("main"));
    assert!(report.contains(&expected), "{report}");
}

#[test]
#[should_panic(expected = "known issue: a fast-forward to a pushed branch lands as a merge")]
fn fast_forward_of_main_to_a_pushed_branch_makes_its_commit_the_tip() {
    let (_cluster, _agent, _server, person) = start_repository(2);
    let git_id = push_branch(&person, "feature");
    person.run_git(&["merge", "--ff-only", "feature"]);
    person.run_git(&["push", "origin", "main"]);
    assert_eq!(
        person.read_remote_ref("main"),
        git_id,
        "known issue: a fast-forward to a pushed branch lands as a merge"
    );
}
