//! What a reviewer or a release manager uses: ranges, merge bases, statistics and `cherry-pick`.

mod ranges;

use serde_json::json;

use crate::http::Api;
use crate::support::{Agent, Cluster, collect_field, get_string};

/// Commits a file on the new branch `name`, from `main`.
fn start_task(agent: &Agent, name: &str) -> String {
    agent.run_json(&["checkout", "main", "--new-branch", name]);
    agent.write_file(name, "1\n2\n");
    agent.commit_and_push(name)
}

fn start_repository(cluster: &Cluster) -> (Agent, String) {
    let agent = cluster.clone_agent("alice", &[]);
    agent.write_file("base", "base\n");
    let base_id = agent.commit_and_push("base");
    (agent, base_id)
}

fn list_paths(agent: &Agent, revision: &str) -> Vec<String> {
    collect_field(&agent.run_json(&["files", revision])["files"], "path")
}

#[test]
fn ranges_and_merge_bases_are_the_same_on_a_full_and_on_a_scoped_leaf() {
    let cluster = Cluster::start(2);
    let (alice, base_id) = start_repository(&cluster);
    let open_id = start_task(&alice, "open");
    let mut mainline = vec![base_id.clone()];
    for name in ["first", "second", "third"] {
        start_task(&alice, name);
        mainline.insert(0, get_string(&alice.run_json(&["land"]), "id"));
    }
    let scoped = cluster.clone_agent(
        "bob",
        &["--depth", "1", "--branch", "main", "--branch", "open"],
    );
    for agent in [alice, scoped] {
        let list_log = |arguments: &[&str]| {
            collect_field(
                &agent.run_json(&[&["log"], arguments].concat())["manifests"],
                "id",
            )
        };
        assert_eq!(list_log(&["main..open"]), [&*open_id]);
        assert_eq!(list_log(&["open..main"]).len(), 6);
        assert_eq!(list_log(&["main", "--first-parent"]), mainline);
        assert_eq!(
            list_log(&["main", "--first-parent", "--", "second"]),
            mainline[1..2]
        );
        assert_eq!(
            list_log(&["open..main", "--first-parent", "--author", "lic"]),
            mainline[..3]
        );
        assert!(list_log(&["main", "--author", "bob"]).is_empty());
        assert!(list_log(&["--all", "--author", "bob"]).is_empty());
        assert_eq!(
            agent.run_json(&["merge-base", "main", "open"]),
            json!({"id": base_id, "bases": [base_id]})
        );
        assert_eq!(
            collect_field(&agent.run_json(&["diff", "main...open"])["files"], "path"),
            ["open"]
        );
        assert_eq!(
            agent
                .run(&["diff", "main...open", "--stat"])
                .expect_success()
                .trim_end(),
            " open | 2 ++\n 1 file changed, 2 insertions(+)"
        );
        agent
            .try_json(&["log", "main...open"])
            .expect_error(1, "invalid_input");
    }
}

#[test]
fn cherry_pick_takes_only_the_changes_of_one_commit_or_landing() {
    let cluster = Cluster::start(2);
    let (agent, base_id) = start_repository(&cluster);
    let [_, (fix_id, _), (_, landing_id)] = ["unreleased", "fix", "second-fix"].map(|name| {
        (
            start_task(&agent, name),
            get_string(&agent.run_json(&["land"]), "id"),
        )
    });
    let manager = cluster.clone_agent("bob", &["--depth", "1", "--branch", "main"]);
    manager.run_json(&["checkout", &base_id, "--new-branch", "stable"]);
    for id in [&fix_id, &landing_id] {
        manager.run_json(&["cherry-pick", id, "--push"]);
    }
    assert_eq!(list_paths(&manager, "HEAD"), ["base", "fix", "second-fix"]);
    assert_eq!(
        manager.run_json(&["show"])["author"],
        agent.run_json(&["show", &fix_id])["author"]
    );
    manager
        .try_json(&["cherry-pick", &fix_id])
        .expect_error(1, "nothing_to_commit");
}

#[test]
fn a_fix_of_a_reverted_task_lands_only_with_the_task() {
    let cluster = Cluster::start(2);
    let (agent, _) = start_repository(&cluster);
    let task_id = start_task(&agent, "feature");
    let landing_id = get_string(&agent.run_json(&["land"]), "id");
    agent.run_json(&["revert", &landing_id, "-m", "It broke the build", "--push"]);

    agent.run_json(&["checkout", &landing_id, "--new-branch", "unrelated"]);
    agent.write_file("unrelated", "");
    agent.commit_and_push("Another task that started before the revert");
    agent.run_json(&["land"]);

    agent.run_json(&["checkout", &task_id]);
    agent.write_file("feature", "1\n2\nfixed\n");
    agent.commit_and_push("Fix the feature");
    let outcome = agent.run(&["land"]);
    let commands = outcome
        .stderr
        .split_once("to restore it, run `")
        .expect(&outcome.stderr)
        .1;
    assert_eq!(list_paths(&agent, "main"), ["base", "unrelated"]);
    for command in commands.split_once('`').unwrap().0.split(" && ") {
        agent.run_json(&Vec::from_iter(command.split(' ').skip(1)));
    }
    agent.run_json(&["land"]);
    assert_eq!(
        agent.run_json(&["cat", "main", "feature"])["content"],
        "1\n2\nfixed\n"
    );
}

#[test]
fn a_scoped_leaf_and_the_http_api_answer_as_a_full_leaf_does() {
    let cluster = Cluster::start(2);
    let (alice, base_id) = start_repository(&cluster);
    start_task(&alice, "open");
    alice.run_json(&["checkout", "main"]);
    let mut ids = vec![base_id.clone()];
    for line in ["second\n", "third\n", "fourth\n"] {
        alice.write_file("base", alice.read_file("base") + line);
        ids.push(alice.commit_and_push(line));
    }
    let blame = alice.run_json(&["blame", "base"]);
    assert_eq!(collect_field(&blame["lines"], "id"), ids);
    assert_eq!(blame["lines"][1]["text"], "second");

    let scoped = cluster.clone_agent("bob", &["--depth", "1", "--branch", "main"]);
    let api = Api::connect(&cluster, "hub-1");
    for (arguments, target) in [
        (
            &["blame", "base"][..],
            format!("blame?revision={}&path=base", ids[3]),
        ),
        (
            &["diff", "main~2", "main"],
            format!("diff?from={}&to={}", ids[1], ids[3]),
        ),
        (
            &["diff", &ids[2][..8], "open", "--", "base"],
            format!("diff?from={:.8}&to=open&path=base", ids[2]),
        ),
        (
            &["diff", "main...open", "--stat"],
            "diff?from=main&to=open&merge_base=true&stat=true".to_owned(),
        ),
        (
            &["merge-base", "main", "open"],
            "merge-base?a=main&b=open".to_owned(),
        ),
    ] {
        let expected = alice.run_json(arguments);
        assert_eq!(scoped.run_json(arguments), expected);
        assert_eq!(api.get(&format!("/v1/{target}")).expect_json(), expected);
    }
    api.get("/v1/diff?from=main&to=absent")
        .expect_error(404, "not_found");
    scoped
        .try_json(&["blame", "absent"])
        .expect_error(1, "not_found");
    scoped.write_file("binary", "\0");
    scoped.run_json(&["commit", "-m", "Add a binary file"]);
    scoped.run_json(&["push"]);
    scoped
        .try_json(&["blame", "binary"])
        .expect_error(1, "invalid_input");
}

#[test]
fn conflicted_cherry_pick_and_revert_keep_their_author_and_message() {
    let cluster = Cluster::start(2);
    let founder = crate::landing::start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let picked_id = crate::landing::commit_task(&founder, "fix", "config", "fixed\n");
    let picked = founder.run_json(&["log", "--limit", "1"])["manifests"][0].clone();
    let own_id = crate::landing::commit_task(&agent, "task", "config", "task\n");
    let read_head = || agent.run_json(&["log", "--limit", "1"])["manifests"][0].clone();
    let own = read_head();
    assert_ne!(own["author"], picked["author"]);
    let resolve = |arguments: &[&str], commit_options: &[&str]| {
        agent.try_json(arguments).expect_error(3, "merge_conflict");
        agent.write_file("config", arguments.concat());
        let commit = [&["commit", "--push"], commit_options].concat();
        assert_eq!(agent.run_json(&commit)["id"], agent.run_json(&commit)["id"]);
        let head = read_head();
        (head["author"].clone(), get_string(&head, "message"))
    };
    let message = format!("fix\n\nThis repeats {picked_id}.");
    let actual = resolve(&["cherry-pick", &picked_id], &[]);
    assert_eq!(actual, (picked["author"].clone(), message));
    let message = format!("Revert \"task\"\n\nThis reverts {own_id}.");
    let actual = resolve(&["revert", &own_id], &[]);
    assert_eq!(actual, (own["author"].clone(), message));
    let actual = resolve(&["cherry-pick", &picked_id], &["-m", "Reworded"]);
    assert_eq!(actual, (picked["author"].clone(), "Reworded".to_owned()));
}
