//! Tokens that are limited to branches and paths, their issuers, and the audit log.

mod dropped_work;
mod escapes;
mod interfaces;
mod issuers;
mod writes;

use std::fs;

use serde_json::{Value, json};
use weir_format::{Artifact, Entry, Id, Lane, Manifest, ManifestHeader, Record};
use weir_node::{ClientConfig, WireClient};
use weir_protocol::Message;

use crate::git_server::{Person, Server};
use crate::http::{Api, build_manifest, hash_blob};
use crate::support::hubs::block_on;
use crate::support::{
    Agent, Cluster, CommandExt, Outcome, build_command, get_string, run_git, wait_until,
};

/// A cluster whose protected `main` has `docs/guide.md` and `src/main.c`, with the issuer `platform`.
struct Fixture {
    /// A leaf of an unlimited token.
    owner: Agent,
    root_id: String,
    cluster: Cluster,
}

impl Fixture {
    fn start(issuer_options: &[&str]) -> Self {
        let cluster = Cluster::start(2);
        let owner = cluster.clone_agent("owner", &[]);
        owner.write_file("docs/guide.md", "guide\n");
        owner.write_file("src/main.c", "int main;\n");
        let root_id = owner.commit_and_push("Start");
        cluster
            .run_admin_command(&["branch", "protect", "main"])
            .expect_json();
        let fixture = Self {
            owner,
            root_id,
            cluster,
        };
        let path = fixture.get_issuer_path();
        fixture.create_token(
            "platform",
            &[&["--issuer", "--output", &path], issuer_options].concat(),
        );
        fixture
    }

    fn get_issuer_path(&self) -> String {
        self.cluster
            .get_directory()
            .join("platform.toml")
            .display()
            .to_string()
    }

    #[track_caller]
    fn create_token(&self, name: &str, options: &[&str]) -> Value {
        let arguments = [&["token", "create", name], options].concat();
        self.cluster.run_admin_command(&arguments).expect_json()
    }

    fn try_issue(&self, name: &str, options: &[&str]) -> Outcome {
        build_command(["--json", "token", "issue", &self.get_issuer_path(), name])
            .args(options)
            .run()
    }

    /// Returns the secret.
    #[track_caller]
    fn issue_token(&self, name: &str, options: &[&str]) -> String {
        get_string(&self.try_issue(name, options).expect_json(), "token")
    }

    fn build_config(&self, secret: &str) -> ClientConfig {
        ClientConfig {
            token: secret.to_owned(),
            ..self.cluster.load_client_config()
        }
    }

    #[track_caller]
    fn clone_with_secret(&self, name: &str, secret: &str) -> Agent {
        self.cluster
            .clone_with_config(name, &self.build_config(secret))
    }

    fn connect_http(&self, secret: &str) -> Api {
        Api::connect(&self.cluster, "hub-1").with_authorization(&format!("Bearer {secret}"))
    }

    async fn connect_wire(&self, secret: &str) -> Result<WireClient, weir_node::NodeError> {
        let config = self.build_config(secret);
        Ok(
            WireClient::connect(&config, &config.hubs[0], "test", Lane::Small)
                .await?
                .0,
        )
    }

    /// Waits until a line of the audit log of `hub-1` has each of `parts`.
    #[track_caller]
    fn wait_for_audit_line(&self, parts: &[&str]) {
        wait_until(&format!("the hub has logged {parts:?}"), || {
            self.count_audit_lines(parts) > 0
        });
    }

    fn count_audit_lines(&self, parts: &[&str]) -> usize {
        let text = fs::read_to_string(self.cluster.get_directory().join("hub-1.log")).unwrap();
        let lines = text.lines().filter(|line| line.contains("audit"));
        lines
            .filter(|line| parts.iter().all(|part| line.contains(part)))
            .count()
    }
}

/// Returns a manifest without changes.
fn build_empty_child(parent: Id, branch: &str, closed: bool) -> Record {
    let header = ManifestHeader {
        parents: vec![parent],
        baseline: Some(parent),
        branch: branch.to_owned(),
        closed,
        ..ManifestHeader::default()
    };
    Record::from_artifact(&Artifact::Manifest(
        Manifest::build(&header, Vec::<Entry>::new()).unwrap(),
    ))
}

#[test]
fn a_confined_receiver_continues_on_its_own_branch_and_lands_both_parts() {
    let fixture = Fixture::start(&[]);
    let [sender, receiver] = ["sender", "receiver"].map(|name| {
        fixture.clone_with_secret(
            name,
            &fixture.issue_token(name, &["--branch", &format!("{name}/*")]),
        )
    });
    sender.write_file("first", "1");
    let first = get_string(
        &sender.run_json(&["commit", "-m", "1", "--branch", "sender/task", "--push"]),
        "id",
    );

    let checkout = receiver.run(&["checkout", &first]);
    checkout.expect_success();
    assert!(
        checkout.stderr.contains("continue on a branch of your own"),
        "{}",
        checkout.stderr
    );
    assert_eq!(
        receiver.run_json(&["checkout", &first])["allowed_branches"],
        json!(["receiver/*"])
    );
    // The hubs hold the commit, so asking for its acknowledgement is no write.
    receiver.run_json(&["push"]);
    receiver.write_file("second", "2");
    let second = receiver.run_json(&["commit", "-m", "2", "--branch", "receiver/task", "--land"]);
    assert_eq!(
        receiver.run_json(&["commit", "-m", "2", "--branch", "receiver/task", "--land"])["id"],
        second["id"]
    );

    fixture
        .owner
        .run_json(&["checkout", &get_string(&second, "id")]);
    assert_eq!(
        fixture.owner.read_file("first") + &fixture.owner.read_file("second"),
        "12"
    );
    for (revision, expected_name) in [(&*first, "platform/sender"), ("main", "platform/receiver")] {
        let log = fixture.owner.run_json(&["log", revision, "--limit", "1"]);
        assert_eq!(log["manifests"][0]["pushed_by"], expected_name);
    }
}

#[test]
fn a_leaf_without_hubs_refuses_other_branches_before_storing_and_later_pushes_all_that_it_took() {
    let fixture = Fixture::start(&[]);
    fixture.owner.write_file("other", "text");
    let other_id = get_string(
        &fixture
            .owner
            .run_json(&["commit", "-m", "Other", "--branch", "other", "--push"]),
        "id",
    );
    let agent = fixture
        .cluster
        .clone_with_token("agent", &["--branch", "agent/*"]);
    fixture.cluster.stop();

    agent.write_file("own", "text");
    let own_id = get_string(
        &agent.run_json(&["commit", "-m", "Own", "--branch", "agent/task"]),
        "id",
    );
    agent.run_json(&["checkout", &other_id]);
    let count_writes = || {
        agent.run_json(&["status"])["unacknowledged_count"]
            .as_u64()
            .unwrap()
    };
    let write_count = count_writes();
    for arguments in [
        &["merge", &own_id][..],
        &["cherry-pick", &own_id],
        &["revert", &other_id],
        &["close", &other_id],
        &["checkout", "--new-branch", "agent-2/task"],
        &["commit", "-m", "Foreign"],
        &["commit", "-m", "Foreign", "--branch", "agent-2/task"],
    ] {
        if arguments[0] == "commit" {
            agent.write_file(
                "large",
                crate::support::hubs::generate_bytes("large", 3 << 20),
            );
        }
        let error = agent.try_json(arguments).expect_error(1, "forbidden");
        assert!(get_string(&error, "message").contains("agent/*"), "{error}");
        assert!(get_string(&error, "hint").contains("--branch"), "{error}");
        let status = agent.run_json(&["status"]);
        let change_count = status["changes"].as_array().unwrap().len();
        assert_eq!(
            change_count,
            usize::from(arguments[0] == "commit"),
            "{arguments:?} {status}"
        );
        assert_eq!(count_writes(), write_count, "{arguments:?}");
    }
    agent.run_json(&["commit", "-m", "Continued", "--branch", "agent/continued"]);
    let merge_id = get_string(&agent.run_json(&["merge", &own_id]), "id");

    fixture.cluster.restart();
    agent.run_json(&["push"]);
    fixture.owner.run_json(&["wait", &merge_id]);
}

#[test]
fn a_git_client_lands_the_commit_of_another_once_its_own_branch_points_at_it() {
    let fixture = Fixture::start(&[]);
    fixture.owner.write_file("docs/other", "text");
    fixture
        .owner
        .run_json(&["commit", "-m", "Other", "--branch", "other", "--push"]);
    let server = Server::start(&fixture.cluster, "server");
    let secret = fixture.issue_token("agent", &["--branch", "agent/*", "--path", "docs"]);
    let person = Person::clone_with_secret(&fixture.cluster, &server, "agent", &secret, &[]);
    assert_ne!(
        person
            .try_git(&["push", "origin", "origin/other:main"])
            .exit_status,
        Some(0)
    );
    person.run_git(&["push", "origin", "origin/other:refs/heads/agent/task"]);
    person.run_git(&["push", "origin", "origin/other:main"]);
    person.run_git(&["pull"]);
    assert!(person.directory.join("docs/other").exists());
}

#[test]
fn an_import_stores_only_the_branches_of_its_token() {
    let fixture = Fixture::start(&[]);
    let agent = fixture
        .cluster
        .clone_with_token("agent", &["--branch", "agent/*"]);
    let source = fixture.cluster.get_root().join("source");
    fs::create_dir(&source).unwrap();
    run_git(&source, &["init", "--initial-branch=other"], b"");
    run_git(
        &source,
        &[
            "-c",
            "user.name=A",
            "-c",
            "user.email=a@example.com",
            "commit",
            "--allow-empty",
            "-m",
            "First",
        ],
        b"",
    );
    let arguments = ["git", "import", source.to_str().unwrap()];
    agent.try_json(&arguments).expect_error(1, "forbidden");
    run_git(&source, &["branch", "--move", "agent/imported"], b"");
    agent.run_json(&arguments);
    agent.run_json(&["push"]);
    fixture.owner.run_json(&["pull"]);
    let heads = fixture.owner.run_json(&["heads"]).to_string();
    assert!(
        heads.contains("agent/imported") && !heads.contains("other"),
        "{heads}"
    );
}

/// Answers the hub's requests for `record` until it has asked twice, and so has not stored the first answer, or holds it.
async fn supply_record(client: &mut WireClient, record: &Record) -> bool {
    let mut has_answered = false;
    loop {
        if has_answered {
            let fetch = Message::FindAbsent {
                request_id: 1,
                references: vec![record.reference()],
            };
            client.sender.send(&fetch).await.unwrap();
        }
        match client.receiver.receive().await.unwrap() {
            Message::Absent { references, .. } if references.is_empty() => return true,
            Message::Fetch { references, .. }
                if has_answered && references.contains(&record.reference()) =>
            {
                return false;
            }
            Message::Fetch {
                request_id,
                references,
            } => {
                has_answered |= references.contains(&record.reference());
                let records = Vec::from_iter(
                    references
                        .contains(&record.reference())
                        .then(|| record.clone()),
                );
                let answer = Message::Artifacts {
                    request_id,
                    searched_count: references.len() as u64,
                    records: weir_format::encode_records(&records),
                };
                client.sender.send(&answer).await.unwrap();
            }
            _ => tokio::time::sleep(std::time::Duration::from_millis(5)).await,
        }
    }
}

#[test]
fn a_hub_fetches_no_foreign_parent_from_a_confined_or_read_only_client() {
    let fixture = Fixture::start(&[]);
    let confined = fixture.issue_token("agent", &["--branch", "agent/*"]);
    let reader = get_string(&fixture.create_token("reader", &["--read-only"]), "token");
    let unlimited = fixture.cluster.read_client_setting("token");
    for (pusher, supplier, branch, is_expected) in [
        (&confined, &confined, "agent/parent", true),
        (&unlimited, &reader, "first", true),
        (&confined, &unlimited, "second", true),
        (&confined, &confined, "third", false),
        (&confined, &reader, "fourth", false),
    ] {
        let parent = build_empty_child(fixture.root_id.parse().unwrap(), branch, false);
        let is_stored = block_on(async {
            let mut client = fixture.connect_wire(pusher).await.unwrap();
            client
                .push(&[build_empty_child(parent.id, "agent/child", false)], false)
                .await
                .unwrap();
            drop(client);
            supply_record(&mut fixture.connect_wire(supplier).await.unwrap(), &parent).await
        });
        assert_eq!(is_stored, is_expected, "{branch}");
    }
    fixture.wait_for_audit_line(&["platform/agent", "fetched manifest", "third"]);
}

#[test]
fn no_later_landing_of_the_hubs_escapes_the_paths_of_a_token() {
    let fixture = Fixture::start(&[]);
    let created = get_string(
        &fixture.create_token("writer", &["--path", "docs/**"]),
        "token",
    );
    let issued = fixture.issue_token("agent", &["--path", "docs/**"]);
    let build_document = |path: &str| {
        build_manifest(
            &[&fixture.root_id],
            path,
            json!([{"path": path, "mode": "file", "id": hash_blob(path)}]),
        )
    };
    let mut fork_ids = Vec::new();
    for (secret, path) in [
        (&created, "src/created"),
        (&issued, "src/issued"),
        (&created, "docs/created"),
    ] {
        let api = fixture.connect_http(secret);
        let result = api
            .post_json("/v1/manifests", &build_document(path))
            .expect_json();
        assert_eq!(result["state"], "deferred");
        api.send("POST", "/v1/blobs", path.as_bytes()).expect_json();
        fork_ids.push(get_string(&result, "id"));
    }
    let list_files = |revision: &str| {
        fixture.owner.run_json(&["pull"]);
        fixture.owner.run_json(&["files", revision]).to_string()
    };
    wait_until("the allowed write has landed", || {
        list_files("main").contains("docs/created")
    });
    fixture.wait_for_audit_line(&["writer", "src/created", "docs/**"]);
    assert!(
        !list_files("main").contains("src/created") && !list_files("main").contains("src/issued")
    );

    // The leader lands the other heads of a branch that becomes protected.
    for (secret, path) in [(&created, "src/created"), (&issued, "src/issued")] {
        let mut document = build_document(path);
        document["branch"] = json!("release");
        fixture.connect_http(secret).push_manifest(&document);
    }
    let mut newest = build_manifest(&[&fixture.root_id], "Newest", json!([]));
    (newest["branch"], newest["time"]) = (json!("release"), json!("2027-01-09T00:00:00Z"));
    Api::connect(&fixture.cluster, "hub-1").push_manifest(&newest);
    let result = fixture
        .cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_json();
    assert_eq!(result["forks"].as_array().unwrap().len(), 2, "{result}");
    assert!(
        !list_files("release").contains("src/created")
            && !list_files("release").contains("src/issued")
    );
}

#[test]
fn hubs_log_each_change_once_and_each_refusal_with_the_name_of_its_token() {
    let fixture = Fixture::start(&["--branch", "agents/*"]);
    let secret = fixture.issue_token("7", &[]);
    let api = fixture.connect_http(&secret);
    api.post_json("/v1/tags", &json!({"name": "v1", "id": fixture.root_id}))
        .expect_error(403, "forbidden");
    for arguments in [
        &["token", "revoke", "platform/7"][..],
        &["branch", "protect", "main", "--allow-token", "platform/*"],
        &["branch", "pause", "main"],
        &["cluster", "add-hub", "hub-3"],
    ] {
        fixture.cluster.run_admin_command(arguments).expect_json();
    }
    api.get("/v1/branches").expect_error(401, "unauthenticated");
    assert!(block_on(fixture.connect_wire(&secret)).is_err());
    let creation = [
        "change",
        "created the token",
        "platform",
        "issuer",
        "agents/*",
    ];
    for parts in [
        &creation[..],
        &["change", "revoked the token", "platform/7"],
        &["change", "admin", "protected the branch main", "platform/*"],
        &["change", "admin", "paused the branch main"],
        &["change", "added the hub hub-3"],
        &["refusal", "platform/7", "may not create a tag"],
        &["refusal", "platform/7", "HTTP", "is revoked"],
        &["refusal", "platform/7", "connection", "is revoked"],
    ] {
        fixture.wait_for_audit_line(parts);
    }
    fixture
        .cluster
        .run_cluster_command(&["wait"])
        .expect_success();
    fixture.cluster.stop();
    fixture.cluster.restart();
    assert_eq!(fixture.count_audit_lines(&creation), 1);
    assert_eq!(fixture.count_audit_lines(&[&secret]), 0);
}
