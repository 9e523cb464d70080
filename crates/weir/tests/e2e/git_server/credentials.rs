//! The search for credentials in pushes.

use super::{read_file, start_repository};
use crate::http::{Api, format_token_line, hash_blob};

#[test]
fn push_with_a_new_credential_stores_nothing_unless_it_is_allowed() {
    let (cluster, agent, _server, person) = start_repository(2);
    let line = format_token_line('a');
    person.commit_file(".env", &line);
    // A later commit that removes the credential does not keep it from being stored.
    person.commit_file(".env", "");
    person.expect_failure(&["push"], ".env has a GitHub token");
    person.expect_failure(&["push", "-o", "other"], "expected allow-credentials");
    Api::connect(&cluster, "hub-1")
        .get(&format!("/v1/blobs/{}", hash_blob(&line)))
        .expect_error(404, "unknown_id");

    person.run_git(&["reset", "--hard", "HEAD~1"]);
    person.run_git(&["push", "-o", "allow-credentials"]);
    let edited = format!("{line}debug = true\n");
    person.commit_file(".env", &edited);
    person.run_git(&["push"]);
    assert_eq!(read_file(&agent, "main", ".env"), edited);

    let other_line = format_token_line('b');
    let large_content = "text\n".repeat(2 << 20) + &other_line;
    for (path, content, expected) in [
        (".env", &*(edited + &other_line), ".env has"),
        ("large", &large_content, "a file has"),
        (other_line.trim(), "", "a GitHub token"),
    ] {
        person.commit_file(path, content);
        person.expect_failure(&["push"], expected);
        person.run_git(&["reset", "--hard", "HEAD~1"]);
    }
    person.run_git(&["commit", "--allow-empty", "-m", &other_line]);
    person.expect_failure(&["push"], "message has a GitHub token");
}

#[test]
fn push_of_a_credential_in_a_new_ref_name_or_an_annotation_is_refused_unless_it_is_allowed() {
    let (_cluster, _agent, _server, person) = start_repository(2);
    let get_token = |character| format_token_line(character).replace("token = ", "");
    person.run_git(&["tag", "v1", "--message", &get_token('a')]);
    for (refspec, expected) in [
        ("refs/tags/v1".to_owned(), "a tag's message has"),
        (
            format!("HEAD:refs/tags/{}", get_token('b').trim()),
            "the name of a new ref has",
        ),
        (
            format!("HEAD:refs/heads/{}", get_token('c').trim()),
            "the name of a new ref has",
        ),
    ] {
        let earlier_refs = person.run_git(&["ls-remote", "origin"]);
        person.expect_failure(&["push", "origin", &refspec], expected);
        assert_eq!(person.run_git(&["ls-remote", "origin"]), earlier_refs);
        person.run_git(&["push", "-o", "allow-credentials", "origin", &refspec]);
    }
}

#[test]
#[ignore = "needs git-lfs"]
fn external_tools_lfs_upload_with_a_credential_is_refused_unless_it_is_allowed() {
    let (_cluster, agent, _server, person) = start_repository(2);
    person.run_git(&["lfs", "install", "--local"]);
    person.commit_file(".gitattributes", "*.log filter=lfs\n");
    let line = format_token_line('a');
    person.commit_file("build.log", &line);
    person.expect_failure(&["push"], "has a GitHub token; if it is not secret");
    person.run_git(&["-c", "http.extraHeader=Weir-Allow-Credentials:true", "push"]);
    assert_eq!(read_file(&agent, "main", "build.log"), line);
}
