//! The text that a person or an agent reads, for one session that uses every everyday command.

use regex::{Captures, Regex};

use crate::support::{Agent, Cluster, wait_until};

struct Transcript {
    text: String,
    root: String,
}

impl Transcript {
    fn run(&mut self, agent: &Agent, command_line: &str) {
        let outcome = agent.run(&command_line.split(' ').collect::<Vec<_>>());
        self.text += &format!(
            "$ weir {command_line}\n{}{}",
            outcome.get_text(),
            outcome.stderr
        );
        if let Some(exit_status @ 1..) = outcome.exit_status {
            self.text += &format!("[exit status {exit_status}]\n");
        }
        self.text.push('\n');
    }

    /// Replaces what differs between runs. An id and its abbreviation get the same number.
    fn normalize(&self) -> String {
        let mut text = self.text.replace(&self.root, "[ROOT]");
        let patterns = [
            (r"\d{4}-\d\d-\d\dT[\d:.]+Z", "[TIME]"),
            (r"pid \d+", "pid [PID]"),
            (r"Merge \w{12} and \w{12}", "Merge [PARENTS]"),
            (r"hub-[12]", "[HUB]"),
        ];
        for (pattern, replacement) in patterns {
            text = Regex::new(pattern)
                .unwrap()
                .replace_all(&text, replacement)
                .into_owned();
        }
        let mut prefixes: Vec<String> = Vec::new();
        let replace_id = |captures: &Captures| {
            let index = prefixes
                .iter()
                .position(|prefix| prefix == &captures[1])
                .unwrap_or_else(|| {
                    prefixes.push(captures[1].to_owned());
                    prefixes.len() - 1
                });
            format!(
                "[{}{}]",
                if captures.get(2).is_some() {
                    "ID"
                } else {
                    "id"
                },
                index + 1
            )
        };
        Regex::new(r"\b([0-9a-f]{12})([0-9a-f]{52})?\b")
            .unwrap()
            .replace_all(&text, replace_id)
            .into_owned()
    }
}

#[test]
fn session_text_matches_the_snapshot() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root().canonicalize().unwrap();
    let mut transcript = Transcript {
        text: String::new(),
        root: root.display().to_string(),
    };
    let agent = Agent::new(root.join("agent"), "agent");
    transcript.run(
        &Agent::new(root.clone(), "agent"),
        "clone cluster/client.toml agent",
    );
    let mut run = |command_lines: &[&str]| {
        command_lines
            .iter()
            .for_each(|line| transcript.run(&agent, line))
    };

    agent.write_file("notes.txt", "one\n");
    agent.write_file("escape\x1b[2J", "hostile name\n");
    run(&[
        "status",
        "commit",
        "commit --dry-run",
        "commit -m Start --push",
        "commit -m Again",
        "files main",
    ]);
    run(&["checkout --new-branch topic"]);
    agent.write_file("notes.txt", "topic\n");
    run(&["diff", "commit -m Topic", "checkout main"]);
    agent.write_file("notes.txt", "main\n");
    run(&[
        "checkout topic",
        "commit -m Main\x1b[31m --push",
        "merge topic",
        "status",
        "commit",
        "merge --abort",
    ]);
    run(&["checkout topic", "land"]);
    agent.write_file("notes.txt", "both\n");
    run(&["commit --push"]);
    wait_until("the landed branch is closed", || {
        agent.run_json(&["heads", "--branch", "topic"])["leaves"][0]["closed"] == true
    });
    run(&[
        "land",
        "merge topic",
        "branch list",
        "log --limit 1",
        "log topic",
        "leaves",
        "cat main notes.txt",
    ]);
    run(&[
        "restore notes.txt --from main~1",
        "restore .",
        "revert main~1",
        "merge --abort",
        "close topic",
        "close main",
        "revert main",
        "revert main",
        "merge --abort",
        "push",
        "pull",
    ]);
    run(&[
        "worktree add ../second",
        "worktree list",
        "worktree remove ../second",
        "blob put notes.txt",
    ]);
    run(&[
        "checkout absent",
        "wait 12345",
        &format!("wait {} --timeout 0", "1".repeat(64)),
    ]);
    run(&[
        "daemon start",
        "daemon stop",
        "status",
        "verify",
        "-C .. status",
    ]);
    insta::assert_snapshot!("session", transcript.normalize());
}
