//! Changes that reach a tip without being in a landing's tree: submodules, and a branch's first tip.

use serde_json::json;

use super::Fixture;
use super::interfaces::{Head, Interface, read_head};
use crate::git_server::{Person, Server};
use crate::http::Api;
use crate::support::get_string;

#[test]
fn a_submodule_counts_as_a_path() {
    let fixture = Fixture::start(&[]);
    let server = Server::start(&fixture.cluster, "server");
    let secrets = [
        fixture.cluster.read_client_setting("token"),
        fixture.issue_token("agent", &["--path", "docs/**"]),
    ];
    let [maintainer, agent] =
        [("maintainer", &secrets[0]), ("agent", &secrets[1])].map(|(name, secret)| {
            Person::clone_with_secret(&fixture.cluster, &server, name, secret, &[])
        });
    let push_change = |person: &Person, path: &str, digit: Option<&str>| {
        person.run_git(&["fetch", "--no-recurse-submodules", "origin", "main"]);
        person.run_git(&["reset", "--hard", "FETCH_HEAD"]);
        match digit {
            Some(digit) => {
                let entry = format!("160000,{},{path}", digit.repeat(40));
                person.run_git(&["update-index", "--add", "--cacheinfo", &entry])
            }
            None => person.run_git(&["update-index", "--force-remove", path]),
        };
        person.run_git(&["commit", "-m", path]);
        person.try_git(&["push", "origin", "HEAD:main"])
    };
    push_change(&maintainer, "vendor/lib", Some("1")).expect_success();
    for (path, digit) in [
        ("vendor/lib", Some("2")),
        ("src/new", Some("3")),
        ("vendor/lib", None),
    ] {
        let outcome = push_change(&agent, path, digit);
        assert!(
            outcome
                .stderr
                .contains(&format!("may not land a change of {path}")),
            "{}",
            outcome.stderr
        );
    }
    push_change(&agent, "docs/theme", Some("4")).expect_success();
}

#[test]
fn a_confined_commit_becomes_no_first_tip_and_a_former_tip_does() {
    let fixture = Fixture::start(&[]);
    let owner = Api::connect(&fixture.cluster, "hub-1");
    let confined = fixture.connect_http(&fixture.issue_token("agent", &["--path", "docs/**"]));
    let commit = |api: &Api, parent: &Head, branch: &str, path: &str| {
        assert!(api.commit(
            parent,
            branch,
            &[(path.to_owned(), Some(branch.to_owned()))]
        ));
        read_head(api, branch)
    };
    let list_files = |branch| {
        owner
            .get(&format!(
                "/v1/manifests/{}/files",
                read_head(&owner, branch).id
            ))
            .expect_json()
            .to_string()
    };
    let run_branch_command = |verb, branch| {
        fixture
            .cluster
            .run_admin_command(&["branch", verb, branch])
            .expect_json()
    };
    let root = read_head(&owner, "main");
    for branch in ["landed", "protected"] {
        let base = commit(&owner, &root, branch, "base");
        commit(&confined, &base, branch, "forbidden");
        if branch == "landed" {
            assert!(owner.land(&commit(&owner, &base, "fix", "fix"), branch));
        } else {
            assert_eq!(run_branch_command("protect", branch)["tip"], json!(base.id));
        }
        let files = list_files(branch);
        assert!(
            files.contains("base") && !files.contains("forbidden"),
            "{files}"
        );
    }

    // An issued token without limits has fast-forwarded this tip.
    let tip = commit(
        &fixture.connect_http(&fixture.issue_token("unlimited", &[])),
        &root,
        "main",
        "landed",
    );
    run_branch_command("unprotect", "main");
    assert_eq!(
        get_string(&run_branch_command("protect", "main"), "tip"),
        tip.id
    );
}
