//! Which issued tokens a hub accepts, and for how long.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::json;
use weir_node::{ClientConfig, NodeError, get_unix_time};
use weir_protocol::{ErrorCode, Issuer, Limits, Token};

use super::Fixture;
use crate::identities::support::Host;
use crate::support::hubs::block_on;
use crate::support::{CommandExt, get_string, wait_until};

impl Fixture {
    fn load_issuer(&self) -> Issuer {
        Issuer::from_secret(
            &ClientConfig::load(self.get_issuer_path().as_ref())
                .unwrap()
                .token,
        )
        .unwrap()
    }

    /// Asserts that both protocols refuse `secret` with `expected_text`.
    #[track_caller]
    fn assert_refused(&self, secret: &str, expected_text: &str) {
        let error = self
            .connect_http(secret)
            .get("/v1/branches")
            .expect_error(401, "unauthenticated");
        assert!(
            get_string(&error, "message").contains(expected_text),
            "{error}"
        );
        let Err(NodeError::Refused(error)) = block_on(self.connect_wire(secret)) else {
            panic!("the hub has not refused the connection");
        };
        assert_eq!(error.code, ErrorCode::Unauthenticated);
        assert!(error.message.contains(expected_text), "{error}");
    }

    #[track_caller]
    fn assert_accepted(&self, secret: &str) {
        self.connect_http(secret).get("/v1/branches").expect_json();
    }
}

/// Replaces `old` by `new` in the base64 text after the last dot of `secret`.
fn alter_claims(secret: &str, old: &str, new: &str) -> String {
    let (prefix, text) = secret.rsplit_once('.').unwrap();
    let mut bytes = URL_SAFE_NO_PAD.decode(text).unwrap();
    let start = bytes
        .windows(old.len())
        .position(|window| window == old.as_bytes())
        .unwrap();
    bytes.splice(start..start + old.len(), new.bytes());
    format!("{prefix}.{}", URL_SAFE_NO_PAD.encode(bytes))
}

#[test]
fn a_forged_altered_expired_or_over_broad_token_is_refused() {
    let fixture = Fixture::start(&[
        "--branch",
        "agents/*",
        "--path",
        "docs/**",
        "--expires-in",
        "2d",
    ]);
    let secret = fixture.issue_token("7", &["--branch", "agents/7/*"]);
    fixture.assert_accepted(&secret);
    fixture.assert_refused(
        &alter_claims(&secret, "agents/7/*", "agents/8/*"),
        "not signed",
    );
    fixture.assert_refused(&secret[..secret.len() - 8], "malformed");

    let issuer = fixture.load_issuer();
    let valid = issuer.build_token("7", get_unix_time() + 600);
    fixture.assert_accepted(&issuer.sign_token(&valid));
    let with_limits = |branches: &[&str], paths: &[&str]| {
        let [branches, paths] =
            [branches, paths].map(|globs| globs.iter().map(|glob| glob.to_string()).collect());
        Token {
            limits: Limits { branches, paths },
            ..valid.clone()
        }
    };
    for (token, expected_text) in [
        (issuer.build_token("7", get_unix_time()), "has expired"),
        (
            issuer.build_token("7", get_unix_time() + 3 * 86_400),
            "a longer life",
        ),
        (
            Token {
                expiry_time: None,
                ..valid.clone()
            },
            "a longer life",
        ),
        (
            Token {
                name: "admin".into(),
                ..valid.clone()
            },
            "a name",
        ),
        (
            Token {
                name: "other/7".into(),
                ..valid.clone()
            },
            "a name",
        ),
        (issuer.build_token("7/8", get_unix_time() + 600), "a name"),
        (
            Token {
                checks: vec!["unit".into()],
                ..valid.clone()
            },
            "the check",
        ),
        (with_limits(&[], &["docs/**"]), "the branches *"),
        (
            with_limits(&["agents/7", "main"], &["docs/**"]),
            "the branches main",
        ),
        (with_limits(&["agents/7"], &[]), "the paths *"),
        (
            with_limits(&["agents/7"], &["**/*.md"]),
            "the paths **/*.md",
        ),
    ] {
        fixture.assert_refused(&issuer.sign_token(&token), expected_text);
    }

    // A confined token that declares itself an issuer has a key, which no hub knows.
    let created = get_string(
        &fixture.create_token("agent", &["--branch", "agent/*"]),
        "token",
    );
    fixture.assert_refused(&alter_claims(&created, "agent/*", "*"), "not known");
    fixture.assert_refused(created.split_once('.').unwrap().0, "not known");
    let forger = Issuer::from_secret(&alter_claims(&created, "{", "{\"is_issuer\":true,")).unwrap();
    fixture.assert_refused(&forger.sign_token(&valid), "not signed");
    let mut token = forger.build_token("7", get_unix_time() + 600);
    token.issuer_hash = Some(weir_protocol::hash_token(&created));
    fixture.assert_refused(&forger.sign_token(&token), "not signed");
}

#[test]
fn issuing_needs_no_hub_and_stays_within_the_issuer() {
    let fixture = Fixture::start(&[
        "--branch",
        "agents/*",
        "--check",
        "unit",
        "--expires-in",
        "2d",
    ]);
    fixture.cluster.stop();
    let document = fixture.try_issue("7", &["--path", "docs"]).expect_json();
    assert_eq!(
        ["name", "branches", "paths", "checks"].map(|field| document[field].clone()),
        [
            json!("platform/7"),
            json!(["agents/*"]),
            json!(["docs"]),
            json!([])
        ]
    );
    let secret = get_string(&document, "token");
    let lifetime = Token::read_claims(&secret).unwrap().expiry_time.unwrap() - get_unix_time();
    assert!((86_000..=86_400).contains(&lifetime), "{lifetime}");
    for options in [
        ["--branch", "*"],
        ["--check", "lint"],
        ["--expires-in", "3d"],
    ] {
        fixture
            .try_issue("7", &options)
            .expect_error(1, "forbidden");
    }
    for options in [["--path", "/docs"], ["--path", "../docs"], ["--branch", ""]] {
        fixture
            .try_issue("7", &options)
            .expect_error(1, "invalid_input");
    }
    fixture.try_issue("*", &[]).expect_error(1, "invalid_input");
    fixture.owner.write_file("leaked", &secret);
    fixture
        .owner
        .try_json(&["commit", "-m", "Leak"])
        .expect_error(1, "credentials_found");
}

#[test]
fn revoking_a_name_ends_its_tokens_and_revoking_the_issuer_ends_all() {
    let fixture = Fixture::start(&[]);
    let [first, second] = ["1", "2"].map(|name| fixture.issue_token(name, &[]));
    let mut client_errors = Vec::new();
    block_on(async {
        for (secret, name) in [(&first, "platform/1"), (&second, "platform")] {
            let mut client = fixture.connect_wire(secret).await.unwrap();
            fixture
                .cluster
                .run_admin_command(&["token", "revoke", name])
                .expect_json();
            client_errors.push(client.push(&[], false).await.unwrap_err().to_string());
        }
    });
    assert!(
        client_errors
            .iter()
            .all(|error| error.contains("is revoked")),
        "{client_errors:?}"
    );
    fixture.cluster.stop();
    fixture.cluster.restart();
    fixture.assert_refused(&first, "\"platform/1\" is revoked");
    fixture.assert_refused(&second, "revoked with its issuer");
    fixture
        .cluster
        .run_admin_command(&["token", "revoke", "default/1"])
        .expect_error(1, "not_found");

    fixture
        .cluster
        .run_admin_command(&["token", "revoke", "platform/*"])
        .expect_error(1, "invalid_input");

    // A new issuer of the name starts without revocations, also on the leader.
    std::fs::remove_file(fixture.get_issuer_path()).unwrap();
    fixture.create_token(
        "platform",
        &["--issuer", "--output", &fixture.get_issuer_path()],
    );
    let agent = fixture.clone_with_secret("agent", &fixture.issue_token("1", &[]));
    agent.write_file("new", "text");
    agent.run_json(&["commit", "-m", "New", "--branch", "task", "--land"]);
    fixture.assert_refused(&first, "is revoked");
}

#[test]
fn commits_outlive_their_expired_token_and_leave_under_the_next() {
    let fixture = Fixture::start(&[]);
    let options = ["--branch", "agent/*"];
    let agent = fixture.clone_with_secret("agent", &fixture.issue_token("agent", &options));
    let expiring = fixture.issue_token("agent", &[&options[..], &["--expires-in", "1s"]].concat());
    let api = fixture.connect_http(&expiring);
    wait_until("the token has expired", || {
        api.get("/v1/branches").status == 401
    });
    agent.run_json(&["daemon", "stop"]);
    let run_with = |secret: &str, arguments: &[&str]| {
        agent
            .build_command(&["--json"])
            .args(arguments)
            .env("WEIR_TOKEN", secret)
            .run()
    };
    agent.write_file("new", "text");
    let id = get_string(
        &run_with(
            &expiring,
            &["commit", "-m", "New", "--branch", "agent/task"],
        )
        .expect_json(),
        "id",
    );
    let error = run_with(&expiring, &["push"]).expect_error(1, "unauthenticated");
    assert!(
        get_string(&error, "message").contains("has expired"),
        "{error}"
    );
    let other = fixture.issue_token("other", &["--branch", "other/*"]);
    let error = run_with(&other, &["push"]).expect_error(1, "forbidden");
    assert!(
        get_string(&error, "message").contains("agent/task"),
        "{error}"
    );
    // That commit delays none that the other token may make.
    run_with(&other, &["checkout", "main"]).expect_json();
    agent.write_file("other", "text");
    run_with(
        &other,
        &["commit", "-m", "Other", "--branch", "other/task", "--land"],
    )
    .expect_json();
    agent.run_json(&["push"]);
    fixture.owner.run_json(&["wait", &id]);
}

#[test]
fn a_tree_gets_a_new_token_and_pushes_what_its_last_one_could_not() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox_with("first", &["--read-only"], None);
    let id = sandbox.commit_file("file", "text", "--branch agent/task");
    host.revoke_token("first");
    wait_until("the tree knows of the revocation", || {
        sandbox.try_json("status").exit_status != Some(0)
    });
    sandbox.try_json("push").expect_error(1, "unauthenticated");
    let set_token = |path: &str| {
        let directory = sandbox.directory.to_str().unwrap();
        host.leaf
            .try_json(&["worktree", "set-token", directory, "--token-file", path])
    };
    let error = set_token(&host.create_token("narrow", &["--branch", "other/*"]))
        .expect_error(1, "forbidden");
    assert!(
        get_string(&error, "message").contains("agent/task"),
        "{error}"
    );
    set_token(&host.create_token("second", &["--branch", "agent/*", "--branch", "next"]))
        .expect_json();
    assert_eq!(host.find_pusher(&id), "second");

    let revoked_path = host.create_token("revoked", &[]);
    host.revoke_token("revoked");
    set_token(&revoked_path).expect_error(1, "unauthenticated");
    for content in ["before", "after"] {
        let id = sandbox.commit_file("file", content, "--branch next --push");
        assert_eq!(host.find_pusher(&id), "second");
        sandbox
            .try_json("checkout --new-branch other")
            .expect_error(1, "forbidden");
        host.leaf.kill_daemon();
        host.leaf.run_json(&["daemon", "start"]);
    }
    assert_eq!(host.count_stored_tokens(), 1);
}
