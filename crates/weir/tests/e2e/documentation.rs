//! The documents' commands work as written.

use std::path::Path;
use std::process::Command;

use crate::support::{
    Agent, Cluster, CommandExt, build_command, can_mount_trees, collect_field, wait_until,
};

fn read_document(path: &str) -> String {
    std::fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../..")
            .join(path),
    )
    .unwrap()
}

/// Returns the lines of the document's `sh` blocks, without the `cargo` commands that build what is being tested.
fn extract_script(document: &str) -> String {
    let blocks = document
        .split("```sh\n")
        .skip(1)
        .map(|rest| rest.split("```").next().unwrap());
    blocks
        .flat_map(str::lines)
        .filter(|line| !line.starts_with("cargo "))
        .collect::<Vec<_>>()
        .join("\n")
}

fn build_shell(script: &str, directory: &Path) -> Command {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_weir")).parent().unwrap();
    let search_path = format!(
        "{}:{}",
        binary_directory.display(),
        std::env::var("PATH").unwrap()
    );
    let mut command = Command::new("bash");
    command
        .args(["-euxo", "pipefail", "-c", script])
        .current_dir(directory);
    command.env("PATH", search_path).env_remove("WEIR_TOKEN");
    command
}

#[test]
fn agent_guide_commands_succeed() {
    run_agent_guide(&[]);
}

#[test]
fn agent_guide_commands_succeed_in_mounted_trees() {
    if can_mount_trees() {
        run_agent_guide(&["--mount"]);
    }
}

fn run_agent_guide(clone_options: &[&str]) {
    let cluster = Cluster::start(2);
    let [colleague, agent] =
        ["colleague", "agent"].map(|name| cluster.clone_agent(name, clone_options));
    follow_agent_guide(&cluster, &colleague, &agent);
}

#[test]
fn agent_guide_commands_succeed_in_a_tree_with_its_own_token() {
    if let Some(host) = crate::identities::support::Host::start() {
        let agent = host.add_sandbox("agent").to_agent();
        follow_agent_guide(&host.cluster, &host.remote, &agent);
    }
}

fn follow_agent_guide(cluster: &Cluster, colleague: &Agent, agent: &Agent) {
    colleague.write_file("README", "hello\n");
    let root_id = colleague.commit_and_push("Start");
    agent.run_json(&["wait", &root_id]);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--tip-check", "unit"])
        .expect_success();
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    runner.run_json(&["check", "set", &root_id, "unit", "passed"]);
    colleague.run_json(&["checkout", "--new-branch", "handoff"]);
    colleague.write_file("handoff.txt", "for you\n");
    let handoff_id = colleague.commit_and_push("Hand off");

    let script = extract_script(&read_document("docs/guide/agents.md"));
    build_shell(&script, &agent.directory)
        .env("ID", handoff_id)
        .run()
        .expect_success();
    assert_eq!(agent.read_file("parser.rs"), "fn parse() {}\n");
    wait_until("the landed and the abandoned branch are closed", || {
        collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch")
            == ["handoff", "main"]
    });
}

#[test]
fn agent_guide_reverts_its_own_landing_if_that_had_landed_already() {
    let cluster = Cluster::start(2);
    let colleague = cluster.clone_agent("colleague", &[]);
    colleague.write_file("parser.rs", "old\n");
    colleague.commit_and_push("Start");
    colleague.write_file("other.txt", "other\n");
    let agent = cluster.clone_agent("agent", &[]);
    let guide = read_document("docs/guide/agents.md");
    let script = extract_script(guide.split_once("## Undoing").unwrap().1);
    let commit_line = "weir commit -m \"Try an idea\"\n";
    let (start, rest) = script.split_once(commit_line).unwrap();
    let landings = "weir land --no-checkout\nweir -C ../colleague commit -m Other --push\n";
    build_shell(
        &[start, commit_line, landings, rest].concat(),
        &agent.directory,
    )
    .run()
    .expect_success();
    assert_eq!(agent.read_file("parser.rs"), "old\n");
    assert_eq!(agent.read_file("other.txt"), "other\n");
}

#[test]
fn every_option_in_the_guide_and_the_reference_exists() {
    let pattern = regex::Regex::new(r"`weir ([a-z][a-z -]*?)( [^a-z`][^`]*)?`").unwrap();
    let option_pattern = regex::Regex::new(r"--[a-z][a-z-]+").unwrap();
    let text = read_document("docs/guide/agents.md") + &read_document("docs/reference/cli.md");
    let mut checked_count = 0;
    for captures in pattern
        .captures_iter(&text)
        .filter(|captures| !captures[1].starts_with("help"))
    {
        let is_subcommand =
            |word: &&str| word.starts_with(|first: char| first.is_ascii_lowercase());
        let words = captures[1].split(' ').take_while(is_subcommand);
        let help = build_command(words).arg("--help").run().expect_success();
        for option in option_pattern.find_iter(&captures[0]) {
            assert!(
                help.contains(option.as_str()),
                "{} is not an option in {}",
                option.as_str(),
                &captures[0]
            );
            checked_count += 1;
        }
    }
    assert!(checked_count > 10);
}

#[test]
fn demo_passes_its_checks_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let document = build_command(["demo", "--json"])
        .env("TMPDIR", directory.path())
        .run()
        .expect_json();
    assert_eq!(document["checks"].as_array().unwrap().len(), 10);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn readme_commands_succeed() {
    run_page_with_own_cluster("README.md", "");
}

#[test]
fn fleet_guide_commands_succeed() {
    if crate::identities::support::can_run_sandboxes() {
        run_page_with_own_cluster("docs/guide/fleet.md", "");
    }
}

#[test]
fn git_guide_commands_succeed() {
    let setup = "git init --initial-branch master project\n\
        git -C project -c user.name=A -c user.email=a@example.com commit --allow-empty -m Start";
    run_page_with_own_cluster("docs/guide/from-git.md", setup);
}

fn run_page_with_own_cluster(path: &str, setup: &str) {
    let directory = tempfile::tempdir().unwrap();
    let script = extract_script(&read_document(path));
    assert!(
        script.contains("weir cluster up --directory cluster"),
        "the cleanup below names this directory"
    );
    let cleanup = "trap 'weir cluster down --directory \"$ROOT/cluster\"' EXIT";
    build_shell(&[cleanup, setup, &script].join("\n"), directory.path())
        .env("ROOT", directory.path())
        .run()
        .expect_success();
}
