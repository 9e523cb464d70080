//! A branch's name follows the order of pushes, landings and deletions, whatever the times of its commits.

use rand::{Rng, SeedableRng};

use super::branches::{land_and_wait_until_closed, push_commit_with_time};
use super::start_repository;

#[test]
fn name_means_what_it_does_in_a_bare_repository_after_random_operations() {
    for seed in 0..3 {
        let mut random = rand::rngs::StdRng::seed_from_u64(seed);
        let (_cluster, agent, server, person) = start_repository(2);
        person.run_git(&["clone", "--bare", ".", "../stock.git"]);
        person.run_git(&["remote", "add", "stock", "../stock.git"]);
        let mut commits = vec![person.run_git(&["rev-parse", "main"])];
        let mut operations = Vec::new();
        let mut has_branch = false;
        for step in 0..25 {
            let commit = commits[random.random_range(0..commits.len())].clone();
            let operation = match random.random_range(0..6) {
                0..=2 if has_branch && operations.last() != Some(&"land") => {
                    land_and_wait_until_closed(&agent);
                    server.leaf.run_json(&["pull"]);
                    "land"
                }
                3 if has_branch => {
                    for remote in ["origin", "stock"] {
                        person.run_git(&["push", remote, ":task"]);
                    }
                    "delete"
                }
                4 if !has_branch || operations.last() == Some(&"land") => {
                    let refspec = format!("+{commit}:refs/heads/task");
                    for remote in ["origin", "stock"] {
                        person.run_git(&["push", remote, &refspec]);
                    }
                    "rewind"
                }
                _ => {
                    let (path, seconds) = (format!("file-{step}"), random.random_range(1..50));
                    commits.push(push_commit_with_time(&person, &path, seconds, &commit));
                    person.run_git(&["push", "--force", "stock", "task"]);
                    "commit"
                }
            };
            has_branch = operation != "delete";
            operations.push(operation);
            let [actual, expected] = ["origin", "stock"].map(|remote| {
                let outcome = person.try_git(&["fetch", remote, "task"]);
                (outcome.exit_status == Some(0))
                    .then(|| person.run_git(&["rev-parse", "FETCH_HEAD"]))
            });
            assert_eq!(actual, expected, "seed {seed}: {operations:?}");
            let [actual, expected] = ["origin", "stock"]
                .map(|remote| person.run_git(&["ls-remote", remote, "refs/heads/task"]));
            assert_eq!(actual, expected, "seed {seed}: {operations:?}");
        }
    }
}
