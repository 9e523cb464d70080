//! Generated ignore rules leave the same files untracked as in git.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::escape_path;

use super::GitUser;
use crate::support::{Cluster, collect_field};

const RULE_SET_COUNT: u64 = 2_000;
const DIRECTORIES: [&str; 9] = [
    "", "a/", "a/a/", "a/b/", "a/b/a/", "b/", "b/ab/", "ba/", "ba/b/",
];
const FILE_NAMES: [&str; 15] = [
    "aa", "bb", "a.b", ".a", "A", "a b", "a ", "!a", "#a", "$a", "a*", "[a]", "-", "1", "é",
];
const RULE_PATHS: [&str; 4] = [
    ".git/info/exclude",
    ".gitignore",
    "a/.gitignore",
    "a/b/.gitignore",
];
const COMMON_TOKENS: [&str; 9] = ["a", "a", "b", "/", "/", "*", "*", "**", "?"];
/// Separated by `|`.
const RARE_TOKENS: &str = "**/|/**|***|.|A|é| |\\ |\t|\r|\0|!|#|$|\\|\\!|\\#|\\$|\\*|\\a|\\/|\\[|[|]|-|[ab]|[!a]|[^a]|\
    [a-b]|[b-a]|[a-]|[]a]|[!]]|[/]|[\\]]|[[:alpha:]]|[[:digit:]]|[[:punct:]]|[[:space:]]|[[:blank:]]|[[:upper:]]|[[:x:]]|[[:a]";

fn generate_rule(random: &mut ChaCha8Rng) -> String {
    let mut rule = String::from(*["", "", "", "!", "/", "!/"].choose(random).unwrap());
    let rare_tokens = Vec::from_iter(RARE_TOKENS.split('|'));
    for _ in 0..random.random_range(1..=5) {
        let tokens: &[&str] = if random.random_bool(0.25) {
            &rare_tokens
        } else {
            &COMMON_TOKENS
        };
        rule += tokens.choose(random).unwrap();
    }
    rule + ["", "", "", "/", " "].choose(random).unwrap()
}

/// Returns a rule that gitignore(5) defines as equivalent, such as `b*/a` for `b**/a`. git 2.47 removes a rule's literal
/// prefix first, and then mistakes the asterisks for a whole component. git 2.56 does not.
fn collapse_first_asterisks(rule: &str) -> String {
    let (prefix, rest) = rule.split_at(rule.find(['*', '?', '[', '\\']).unwrap_or(0));
    if rest.starts_with("**") && !["", "!"].contains(&prefix) && !prefix.ends_with('/') {
        format!("{prefix}*{}", rest.trim_start_matches('*'))
    } else {
        rule.to_owned()
    }
}

#[test]
fn generated_rules_ignore_the_same_files_as_in_git() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-git"]);
    agent.run_git("init");
    for directory in DIRECTORIES {
        for name in FILE_NAMES {
            agent.write_file(format!("{directory}{name}"), "");
        }
    }
    for seed in 0..RULE_SET_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let texts = RULE_PATHS.map(|path| {
            let rules =
                Vec::from_iter((0..random.random_range(0..4)).map(|_| generate_rule(random)));
            let text = rules.join(["\n", "\n", "\r\n"].choose(random).unwrap());
            let git_rules = text.split_inclusive('\n').map(collapse_first_asterisks);
            agent.write_file(path, String::from_iter(git_rules));
            text
        });
        let listing = agent.run_git("ls-files -z --others --exclude-standard --exclude=/.weir");
        let paths = listing.split_terminator('\0');
        let expected =
            BTreeSet::from_iter(paths.map(|path| escape_path(path.as_bytes()).into_owned()));
        for (path, text) in RULE_PATHS.iter().zip(&texts) {
            agent.write_file(path, text);
        }
        let actual = BTreeSet::from_iter(collect_field(
            &agent.run_json(&["status"])["changes"],
            "path",
        ));
        let difference = actual.symmetric_difference(&expected).next();
        assert_eq!(difference, None, "seed {seed}: {texts:?}");
    }
}
