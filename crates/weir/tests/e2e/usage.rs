//! Help, usage errors and completions.

use crate::support::{CommandExt, build_command};

#[test]
fn usage_error_is_a_json_document_with_exit_status_2() {
    let outcome = build_command(["checkout", "--json"]).run();
    let error = outcome.expect_error(2, "usage");
    assert!(
        error["message"].as_str().unwrap().contains("<REV>"),
        "{error}"
    );
    assert_eq!(error["retryable"], false);
}

#[test]
fn malformed_timeout_is_a_usage_error() {
    for timeout in [
        "--timeout=-1",
        "--timeout=nan",
        "--timeout=1e300",
        "--timeout=soon",
    ] {
        build_command(["--json", timeout, "push"])
            .run()
            .expect_error(2, "usage");
    }
}

#[test]
fn completions_name_the_commands() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(
            build_command(["completions", shell])
                .run()
                .expect_success()
                .contains("checkout")
        );
    }
}

#[test]
fn git_command_gets_its_equivalent_instead_of_a_similar_spelling() {
    let outcome = build_command(["add", "."]).run();
    assert_eq!(outcome.exit_status, Some(2));
    assert!(
        outcome.stderr.contains("weir commit") && !outcome.stderr.contains("land"),
        "{outcome:?}"
    );
}

#[test]
fn each_help_page_starts_with_the_summary_from_the_command_list() {
    let help = build_command(["--help"]).run().expect_success();
    let list = help
        .split("Commands:\n")
        .nth(1)
        .unwrap()
        .split("\n\n")
        .next()
        .unwrap();
    let commands = list
        .lines()
        .map(|line| line.trim().split_once(' ').unwrap());
    for (name, summary) in commands.filter(|(name, _)| *name != "help") {
        let page = build_command([name, "-h"]).run().expect_success();
        assert_eq!(page.lines().next(), Some(summary.trim()));
    }
    assert!(list.lines().count() > 25);
}
