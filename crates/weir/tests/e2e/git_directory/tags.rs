//! `git describe` in a tree names the tag that it names in the imported repository, or none.

use std::process::Command;

use super::{GitUser, land_task, start_task};
use crate::support::{Agent, Cluster, CommandExt};

pub(super) const SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

/// Builds 1,300 commits, of which a scoped leaf gets few. Each hundredth is tagged, from v1.1 to v1.12.
pub(super) const LONG_HISTORY: &str = "for number in $(seq 1300); do
      printf 'commit refs/heads/main\\ncommitter A <a@example.com> %d +0000\\ndata 0\\n' $((1600000000 + number))
      printf 'M 644 inline file\\ndata <<END\\n%d\\nEND\\n' $number
    done | git fast-import --quiet
    git reset -q --hard
    for minor in $(seq 12); do git tag v1.$minor main~$((1300 - 100 * minor)); done";

/// Imports the repository that `script` builds with `commit NAME`, in which git must name `expected_tag`.
#[track_caller]
pub(super) fn import_repository(script: &str, expected_tag: &str) -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let script = format!(
        "git init -q -b main source; cd source; git config user.name A; git config user.email a@example.com
        time=1700000000
        advance() {{ time=$((time + 1)); export GIT_AUTHOR_DATE=\"$time +0000\" GIT_COMMITTER_DATE=\"$time +0000\"; }}
        commit() {{ advance; echo $1 > $1; git add $1; git commit -qm $1; }}
        merge() {{ advance; git merge -q --no-ff --no-edit $1 > /dev/null; }}
        {script}
        commit before-last; commit last
        git describe --tags --abbrev=0"
    );
    let mut command = Command::new("sh");
    command
        .args(["-ec", &script])
        .current_dir(cluster.get_root());
    command.env("GIT_CONFIG_GLOBAL", "/dev/null");
    assert_eq!(command.run().expect_success().trim(), expected_tag);
    let alice = cluster.clone_agent("alice", &[]);
    let source_path = cluster.get_root().join("source");
    alice.run_json(&["git", "import", source_path.to_str().unwrap(), "--push"]);
    (cluster, alice)
}

/// Compares the trees of both kinds of leaf with the repository that `script` builds.
#[track_caller]
fn check_description(script: &str, expected_tag: &str) {
    let (cluster, alice) = import_repository(script, expected_tag);
    for agent in [&alice, &cluster.clone_agent("bob", &SCOPE)] {
        start_task(agent, "task");
        assert_eq!(agent.run_git("describe --tags --abbrev=0"), expected_tag);
    }
}

#[test]
fn describe_names_the_nearest_of_many_imported_tags() {
    let unmerged_tag = "git switch -qc unmerged; commit later; git tag v9; git switch -q main";
    check_description(&format!("{LONG_HISTORY}\n{unmerged_tag}"), "v1.12");
}

#[test]
fn describe_names_the_tag_of_a_merged_branch() {
    let script = "commit a; git tag v1.0.0; git switch -qc stable; commit fix; git tag v1.0.1
        git switch -q main; commit b; merge stable";
    check_description(script, "v1.0.1");
}

/// `v2.0` has the lower generation and the earlier time, and more ancestors.
#[test]
fn describe_prefers_the_tag_with_more_ancestors() {
    let script = "commit a; git branch stable
        for name in b c d; do git switch -qc $name main; commit $name; done
        git switch -q main; merge 'b c d'; git tag v2.0
        git switch -q stable; commit e; commit f; commit g; git tag v1.1
        git switch -q main; merge stable";
    check_description(script, "v2.0");
}

#[test]
fn describe_names_no_earlier_tag_while_no_hub_answers() {
    let (cluster, alice) = import_repository(LONG_HISTORY, "v1.12");
    let bob = cluster.clone_agent("bob", &SCOPE);
    start_task(&bob, "task");
    land_task(&alice, "first", &["library.txt"]);
    alice.run_json(&["tag", "v2"]);
    land_task(&alice, "second", &["library.txt"]);
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v1.12");
    cluster.stop();
    bob.write_file("task.txt", "");
    bob.run_json(&["commit", "-m", "Task"]);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v1.12");
    bob.run_json(&["checkout", "main", "--new-branch", "next"]);
    assert_ne!(bob.try_git("describe --tags").exit_status, Some(0));
    cluster.restart();
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v2");
}
