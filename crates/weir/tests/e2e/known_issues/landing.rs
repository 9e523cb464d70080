//! Known issues of landings and their reports.

use crate::git::copies::{import_base, import_copies, push_deletion};
use crate::landing::{list_main_files, start_repository};
use crate::submodules::can_revert_offline_without_list;
use crate::support::{Agent, Cluster, get_string, run_git};

fn commit_file(agent: &Agent, path: &str) -> String {
    agent.write_file(path, path);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
#[should_panic(expected = "known issue: the revert keeps a commit of the landing")]
fn revert_of_a_landing_id_undoes_every_commit_of_a_fast_forward() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    commit_file(&agent, "second");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(
        list_main_files(&agent),
        ["config"],
        "known issue: the revert keeps a commit of the landing"
    );
}

#[test]
#[should_panic(expected = "known issue: the revert searches the history for submodules")]
fn scoped_leaf_reverts_a_new_file_offline_although_no_commit_lists_the_submodules() {
    assert!(
        can_revert_offline_without_list("new"),
        "known issue: the revert searches the history for submodules"
    );
}

#[test]
#[should_panic(expected = "known issue: the landing does not recognize the copy")]
fn landing_recognizes_the_copy_of_a_commit_that_continues_an_empty_imported_branch() {
    let cluster = Cluster::start(2);
    let agent = import_base(&cluster);
    let source = cluster.get_root().join("source");
    run_git(&source, &["branch", "feature", "main"], b"");
    agent.run_json(&["git", "import", "../source", "--push"]);
    agent.run_json(&["checkout", "feature"]);
    commit_file(&agent, "temporary");
    agent.run_json(&["git", "export", "../source"]);
    import_copies(&cluster, "main", 1);
    push_deletion(&agent, "temporary");
    agent.run_json(&["land"]);
    assert_eq!(
        list_main_files(&agent),
        ["base"],
        "known issue: the landing does not recognize the copy"
    );
}
