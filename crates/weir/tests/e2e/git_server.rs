//! Stock git clients against `git serve`.

mod branches;
mod credentials;
mod faults;
mod landed_branches;
mod lfs;
mod merged_branches;
mod mirror;
mod name_order;
mod tags;
mod trees;

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::support::{
    Agent, Cluster, CommandExt, Outcome, collect_field, get_string, run_git, wait_until,
};

const SERVE_ARGUMENTS: [&str; 5] = ["--json", "git", "serve", "--listen", "127.0.0.1:0"];

/// `weir git serve` on a leaf of its own, whose token is read-only.
pub(crate) struct Server {
    process: Child,
    url: String,
    certificate_path: String,
    leaf: Agent,
}

impl Server {
    pub(crate) fn start(cluster: &Cluster, name: &str) -> Self {
        let leaf = cluster.clone_with_token(name, &["--read-only"]);
        let (process, url, certificate_path) = Self::spawn_process(&leaf);
        Self {
            process,
            url,
            certificate_path,
            leaf,
        }
    }

    fn spawn_process(leaf: &Agent) -> (Child, String, String) {
        Self::spawn_command(leaf.build_command(&SERVE_ARGUMENTS))
    }

    /// As `spawn_process`, in a shell that first runs `setup_script`.
    fn spawn_in_shell(leaf: &Agent, setup_script: &str) -> (Child, String, String) {
        let command = leaf.build_command(&SERVE_ARGUMENTS);
        let mut shell = Command::new("sh");
        shell
            .args(["-c", &format!("{setup_script}; exec \"$0\" \"$@\"")])
            .arg(command.get_program())
            .args(command.get_args())
            .current_dir(&leaf.directory);
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => shell.env(name, value),
                None => shell.env_remove(name),
            };
        }
        Self::spawn_command(shell)
    }

    fn spawn_command(mut command: Command) -> (Child, String, String) {
        let mut process = command
            .env("WEIR_LOG_LEVEL", "error")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap())
            .read_line(&mut line)
            .unwrap();
        let document = serde_json::from_str(&line).unwrap();
        (
            process,
            get_string(&document, "url"),
            get_string(&document, "certificate"),
        )
    }

    fn kill_process(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }

    fn format_url(&self, token: &str) -> String {
        self.url.replace("://", &format!("://user:{token}@"))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill_process();
    }
}

/// A git repository, and the token of the person who uses it.
pub(crate) struct Person {
    pub directory: PathBuf,
    token: String,
}

impl Person {
    /// Creates the token `name` with `token_options`, and runs `git clone` with `clone_options`.
    fn clone_from(
        cluster: &Cluster,
        server: &Server,
        name: &str,
        [token_options, clone_options]: [&[&str]; 2],
    ) -> Self {
        let token = cluster
            .run_admin_command(&[&["token", "create", name], token_options].concat())
            .expect_json();
        Self::clone_with_secret(
            cluster,
            server,
            name,
            &get_string(&token, "token"),
            clone_options,
        )
    }

    pub(crate) fn clone_with_secret(
        cluster: &Cluster,
        server: &Server,
        name: &str,
        secret: &str,
        clone_options: &[&str],
    ) -> Self {
        let person = Self {
            directory: cluster.get_root().join(name),
            token: secret.to_owned(),
        };
        fs::create_dir(&person.directory).unwrap();
        let trust_option = format!("--config=http.sslCAInfo={}", server.certificate_path);
        person.run_git(
            &[
                &[
                    "clone",
                    &trust_option,
                    &server.format_url(&person.token),
                    ".",
                ],
                clone_options,
            ]
            .concat(),
        );
        person
    }

    pub(crate) fn try_git(&self, arguments: &[&str]) -> Outcome {
        Command::new("git")
            .current_dir(&self.directory)
            .env_clear()
            .env("PATH", std::env::var_os("PATH").unwrap())
            .envs([
                ("GIT_CONFIG_NOSYSTEM", "1"),
                ("GIT_TERMINAL_PROMPT", "0"),
                ("TZ", "UTC-2"),
            ])
            .args([
                "-c",
                "user.name=Person",
                "-c",
                "user.email=person@example.com",
            ])
            .args(arguments)
            .run()
    }

    #[track_caller]
    pub(crate) fn run_git(&self, arguments: &[&str]) -> String {
        self.try_git(arguments)
            .expect_success()
            .trim_end()
            .to_owned()
    }

    #[track_caller]
    fn expect_failure(&self, arguments: &[&str], expected_text: &str) {
        let outcome = self.try_git(arguments);
        assert!(
            outcome.exit_status != Some(0) && outcome.stderr.contains(expected_text),
            "{}",
            outcome.stderr
        );
    }

    /// Returns the commit's git id.
    fn commit_file(&self, path: &str, content: impl AsRef<[u8]>) -> String {
        fs::write(self.directory.join(path), content).unwrap();
        self.run_git(&["add", path]);
        self.run_git(&["commit", "-m", path]);
        self.run_git(&["rev-parse", "HEAD"])
    }

    /// Returns the git id of the ref that ends with `name` in a full listing, or the empty string.
    fn read_remote_ref(&self, name: &str) -> String {
        let listing = self.run_git(&["ls-remote", "origin", name]);
        listing.split('\t').next().unwrap().to_owned()
    }

    fn list_remote_branches(&self) -> Vec<String> {
        let listing = self.run_git(&["ls-remote", "--heads", "origin"]);
        listing
            .lines()
            .map(|line| line.split_once("refs/heads/").unwrap().1.to_owned())
            .collect()
    }
}

fn start_repository(hub_count: usize) -> (Cluster, Agent, Server, Person) {
    let cluster = Cluster::start(hub_count);
    let agent = cluster.clone_agent("agent", &["--branch", "main", "--depth", "1"]);
    agent.write_file("file", "first\n");
    agent.commit_and_push("Start");
    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    (cluster, agent, server, person)
}

fn read_file(agent: &Agent, revision: &str, path: &str) -> String {
    agent.run_json(&["pull"]);
    get_string(&agent.run_json(&["cat", revision, path]), "content")
}

#[test]
fn a_person_and_an_agent_hand_work_to_each_other_through_a_check_into_a_tagged_release() {
    let (cluster, agent, _server, person) = start_repository(2);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);

    person.run_git(&["checkout", "-b", "feature"]);
    let draft_git_id = person.commit_file("feature", "draft\n");
    person.run_git(&["push", "-u", "origin", "feature"]);

    agent.run_json(&["checkout", "feature"]);
    assert_eq!(agent.read_file("feature"), "draft\n");
    agent.write_file("feature", "draft\nimplementation\n");
    agent.commit_and_push("Implement the feature");

    person.run_git(&["pull", "--ff-only"]);
    assert_eq!(person.run_git(&["rev-parse", "HEAD^"]), draft_git_id);
    let final_text = "draft\nimplementation\nreview\n";
    let final_git_id = person.commit_file("feature", final_text);
    person.run_git(&["push"]);
    person.expect_failure(&["push", "origin", "feature:main"], "unit");
    agent.run_json(&["checkout", "feature"]);
    agent.try_json(&["land"]).expect_error(4, "checks_pending");

    runner.run_json(&["pull"]);
    let commit = runner.run_json(&["show", &final_git_id]);
    assert_eq!(commit["pushed_by"], "person");
    runner.run_json(&["check", "set", &get_string(&commit, "id"), "unit", "passed"]);
    person.run_git(&["push", "origin", "feature:main"]);
    person.run_git(&["checkout", "main"]);
    person.run_git(&["pull", "--ff-only"]);
    assert_eq!(person.run_git(&["rev-parse", "main^2"]), final_git_id);
    person.run_git(&["tag", "-a", "-m", "The first release", "v1.0"]);
    person.run_git(&["push", "origin", "v1.0"]);

    assert_eq!(read_file(&agent, "v1.0", "feature"), final_text);
    let authors = collect_field(
        &agent.run_json(&["blame", "feature", "v1.0"])["lines"],
        "author",
    );
    assert_eq!(
        authors,
        [
            "Person <person@example.com>",
            "agent",
            "Person <person@example.com>"
        ]
    );
    agent.run_json(&["tag", "draft", &draft_git_id[..10]]);

    let other_server = Server::start(&cluster, "other-server");
    let reader = Person::clone_from(&cluster, &other_server, "reader", [&["--read-only"], &[]]);
    reader.run_git(&["fsck", "--strict"]);
    assert_eq!(reader.run_git(&["describe"]), "v1.0");
    assert_eq!(reader.run_git(&["rev-parse", "draft"]), draft_git_id);
    let arguments = ["rev-parse", "main", "v1.0"];
    assert_eq!(reader.run_git(&arguments), person.run_git(&arguments));
}

#[test]
fn a_push_to_main_lands_although_main_has_moved_and_never_rewinds_it() {
    let (_cluster, agent, _server, person) = start_repository(2);
    let git_id = person.commit_file("person", "1");
    person.run_git(&["push"]);
    assert!(
        person
            .run_git(&["ls-remote", "origin", "main"])
            .starts_with(&git_id)
    );

    agent.write_file("file", "second\n");
    agent.commit_and_push("Move main");
    person.commit_file("person", "2");
    person.run_git(&["push"]);
    assert_eq!(read_file(&agent, "main", "person"), "2");
    let object = person.run_git(&["cat-file", "commit", "HEAD"]);
    let object = object.replacen("parent ", &format!("parent {git_id}\nparent "), 1);
    fs::write(person.directory.join("object"), object).unwrap();
    let repeated_parent_id = person.run_git(&["hash-object", "-w", "-t", "commit", "object"]);
    person.expect_failure(
        &[
            "push",
            "origin",
            &format!("{repeated_parent_id}:refs/heads/main"),
        ],
        "another git id",
    );
    person.commit_file("file", "conflicting\n");
    person.expect_failure(&["push"], "conflicts with the tip in 1 file");
    person.expect_failure(&["push", "--force"], "conflicts with the tip");
    person.run_git(&[
        "push",
        "--force",
        "origin",
        &format!("{git_id}:refs/heads/main"),
    ]);
    person.expect_failure(&["push", "origin", ":refs/heads/main"], "cannot be deleted");
    assert_eq!(read_file(&agent, "main", "file"), "second\n");
}

#[test]
fn a_task_branch_can_be_rewritten_and_deleted_and_a_tag_cannot() {
    let (_cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["checkout", "-b", "task"]);
    for content in ["1", "2"] {
        person.commit_file("task", content);
    }
    person.run_git(&["push", "-u", "origin", "task"]);
    person.run_git(&["reset", "--hard", "HEAD^"]);
    person.expect_failure(&["push"], "non-fast-forward");
    person.run_git(&["push", "--force"]);
    assert_eq!(read_file(&agent, "task", "task"), "1");

    for _ in 0..2 {
        person.run_git(&["push", "origin", ":task"]);
        assert_eq!(person.list_remote_branches(), ["main"]);
        person.run_git(&["push", "origin", "task"]);
        assert_eq!(person.list_remote_branches(), ["main", "task"]);
    }
    person.run_git(&["push", "origin", "task:refs/tags/v1"]);
    person.expect_failure(
        &["push", "--force", "origin", "main:refs/tags/v1"],
        "never moves",
    );
    person.expect_failure(
        &["push", "origin", "task:refs/notes/commits"],
        "only branches and tags",
    );
}

#[test]
fn among_many_branches_git_gets_those_that_it_names() {
    let (cluster, _agent, _server, person) = start_repository(2);
    let importer = cluster.clone_agent("importer", &[]);
    let format_commit = |index: usize| {
        format!(
            "commit refs/heads/team-{}/task-{index}\ncommitter A <a> {index} +0000\ndata 0\nfrom refs/heads/main^0\n",
            index / 3
        )
    };
    let stream = String::from_iter((0..1_100).map(format_commit));
    let mut command = importer.build_command(&[
        "--json",
        "git",
        "import",
        "-",
        "--allow-missing-done",
        "--push",
    ]);
    let report = command.run_with_input(stream.as_bytes()).expect_json();
    assert_eq!(person.list_remote_branches(), ["main"]);

    person.run_git(&["fetch", "origin", "team-1/task-4"]);
    assert_eq!(person.list_remote_branches(), ["main", "team-1/task-4"]);
    person.run_git(&["fetch", "origin", "refs/heads/team-2/*:refs/heads/team-2/*"]);
    assert_eq!(
        person
            .run_git(&["branch", "--list", "team-2/*"])
            .lines()
            .count(),
        3
    );
    person.run_git(&[
        "fetch",
        "origin",
        &format!("weir/{}", get_string(&report["branches"][1], "id")),
    ]);
    assert_eq!(
        person.run_git(&["log", "-1", "--format=%ct", "FETCH_HEAD"]),
        "1"
    );

    person.commit_file("unrelated", "");
    person.expect_failure(
        &["push", "origin", "main:team-9/task-27"],
        "has other commits",
    );
}

#[test]
fn tokens_are_checked_for_each_request() {
    let (cluster, _agent, server, person) = start_repository(2);
    let reader = Person::clone_from(
        &cluster,
        &server,
        "reader",
        [&["--read-only"], &["--config=protocol.version=0"]],
    );
    reader.commit_file("new", "");
    reader.expect_failure(&["push"], "read-only");
    reader.expect_failure(
        &["fetch", &server.format_url("wrong")],
        "Authentication failed",
    );
    reader.expect_failure(&["fetch", &server.url], "could not read Username");
    cluster
        .run_admin_command(&["token", "revoke", "person"])
        .expect_json();
    person.expect_failure(&["fetch"], "Authentication failed");
}

#[test]
fn a_push_succeeds_only_on_two_hubs_and_needs_no_state_of_the_server() {
    let (cluster, agent, mut server, _) = start_repository(3);
    let person = Person::clone_from(&cluster, &server, "shallow", [&[], &["--depth=1"]]);
    let mut content = vec![0; 6 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut content);
    let git_id = person.commit_file("large", &content);
    cluster.kill_hub("hub-1");
    server.leaf.kill_daemon();
    wait_until("the server has a daemon", || {
        person.try_git(&["fetch"]).exit_status == Some(0)
    });
    person.run_git(&["push", "origin", "main:large"]);

    cluster.kill_hub("hub-2");
    person.commit_file("unacknowledged", "");
    person.expect_failure(&["push", "origin", "main:large"], "peer");

    server.kill_process();
    cluster.restart();
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);
    assert!(
        person
            .run_git(&["ls-remote", &server.format_url(&person.token), "large"])
            .starts_with(&git_id)
    );
    wait_until("the agent has the branch", || {
        agent.run(&["checkout", "large"]).exit_status == Some(0)
    });
    assert!(fs::read(agent.directory.join("large")).unwrap() == content);
}

#[test]
fn a_commit_that_only_the_servers_leaf_holds_is_not_up_to_date() {
    let (cluster, agent, mut server, person) = start_repository(2);
    // No hub accepts this commit, since the leaf's token is read-only.
    server.leaf.write_file("copy", "first\n");
    server
        .leaf
        .run_json(&["commit", "-m", "Copy the file", "--branch", "task"]);
    person.run_git(&["fetch"]);
    person.run_git(&["checkout", "task"]);
    person.expect_failure(&["push", "origin", "task"], "no two hubs");
    person.commit_file("child", "child");
    person.expect_failure(&["push", "origin", "task"], "no two hubs");

    server.kill_process();
    server.leaf.kill_daemon();
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);
    let url = server.format_url(&person.token);
    person.expect_failure(&["push", &url, "task^:refs/heads/task"], "no two hubs");

    let other_server = Server::start(&cluster, "other-server");
    person.run_git(&["config", "http.sslCAInfo", &other_server.certificate_path]);
    person.run_git(&["push", &other_server.format_url(&person.token), "task"]);
    assert_eq!(read_file(&agent, "task", "child"), "child");
    let parent_git_id = person.run_git(&["rev-parse", "task^"]);
    assert_eq!(read_file(&agent, &parent_git_id, "copy"), "first\n");
}

#[test]
fn a_tag_that_only_the_mirror_holds_is_not_up_to_date() {
    let (_cluster, agent, mut server, person) = start_repository(2);
    // A mirror keeps the tags that the hubs lose in a restore from a backup.
    server.kill_process();
    let mirror_directory = server.leaf.directory.join(".weir/git-server/mirror.git");
    run_git(&mirror_directory, &["tag", "v1", "main"], b"");
    (server.process, server.url, _) = Server::spawn_process(&server.leaf);

    person.run_git(&["tag", "v1"]);
    person.run_git(&["push", &server.format_url(&person.token), "v1"]);
    assert_eq!(read_file(&agent, "v1", "file"), "first\n");
}

#[test]
fn a_team_moves_in_by_a_push_and_a_check_counts_on_a_branch_that_only_points_at_its_commit() {
    let cluster = Cluster::start(2);
    let server = Server::start(&cluster, "server");
    let person = Person::clone_from(&cluster, &server, "person", [&[], &[]]);
    person.commit_file("file", "first");
    person.run_git(&["push", "origin", "main"]);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();

    person.commit_file("file", "second");
    person.expect_failure(&["push", "origin", "main"], "unit");
    person.run_git(&["push", "origin", "main:review"]);
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    let head = get_string(&runner.run_json(&["checkout", "review"]), "id");
    runner.run_json(&["check", "set", &head, "unit", "passed"]);
    person.run_git(&["push", "origin", "main"]);
    assert_eq!(read_file(&runner, "main", "file"), "second");
}

#[test]
fn pushed_commit_that_a_branch_continues_becomes_a_fork_until_its_check_passes() {
    let (cluster, _agent, _server, person) = start_repository(2);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    let list_forks = || {
        runner.run_json(&["pull"]);
        let report = runner.run_json(&["leaves", "--branch", "main", "--open"]);
        let heads = report["leaves"].as_array().unwrap().iter();
        Vec::from_iter(
            heads
                .filter(|head| head["fork"] == true)
                .map(|head| get_string(head, "id")),
        )
    };
    let git_ids = ["one", "two", "three"].map(|text| person.commit_file("file", text));
    person.run_git(&["push", "origin", "main:feature"]);
    for (git_id, expected, checks_fork) in [(&git_ids[0], "one", true), (&git_ids[1], "two", false)]
    {
        let arguments = ["push", "origin", &format!("{git_id}:refs/heads/main")];
        for _ in 0..2 {
            person.expect_failure(&arguments, "unit");
        }
        let forks = list_forks();
        assert_eq!(forks.len(), 1);
        let commit_id = get_string(&runner.run_json(&["show", git_id]), "id");
        let get_author = |id: &str| get_string(&runner.run_json(&["show", id]), "author");
        assert_eq!(get_author(&forks[0]), get_author(&commit_id));
        let id = if checks_fork { &forks[0] } else { &commit_id };
        runner.run_json(&["check", "set", id, "unit", "passed"]);
        person.run_git(&arguments);
        assert_eq!(read_file(&runner, "main", "file"), expected);
        wait_until("no fork is left", || list_forks().is_empty());
    }
}

#[test]
#[ignore = "needs git-lfs on PATH"]
fn external_tools_git_lfs_uploads_and_downloads_content() {
    let (cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["lfs", "install", "--local"]);
    person.commit_file(".gitattributes", "*.bin filter=lfs\n");
    let git_id = person.commit_file("person.bin", "from git");
    person.run_git(&["push"]);
    assert_eq!(read_file(&agent, "main", "person.bin"), "from git");
    agent.run_json(&["checkout", "main"]);
    agent.write_file("agent.bin", "from weir");
    agent.commit_and_push("Add a file");

    let other_server = Server::start(&cluster, "other-server");
    let reader = Person::clone_from(&cluster, &other_server, "reader", [&["--read-only"], &[]]);
    assert_eq!(reader.run_git(&["rev-parse", "main^"]), git_id);
    assert!(
        reader
            .run_git(&["show", "main:agent.bin"])
            .contains("oid sha256:")
    );
    reader.run_git(&["lfs", "install", "--local"]);
    reader.run_git(&["lfs", "pull"]);
    for (path, expected) in [("person.bin", "from git"), ("agent.bin", "from weir")] {
        assert_eq!(
            fs::read_to_string(reader.directory.join(path)).unwrap(),
            expected
        );
    }
}
