//! The heads that a scoped leaf lists after its tasks have landed.

use crate::landing::{land_task, start_repository};
use crate::support::{Cluster, collect_field, wait_until};

#[test]
fn scoped_leaf_omits_its_landed_tasks_and_says_that_the_list_is_partial() {
    let cluster = Cluster::start(2);
    let _founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &["--branch", "main", "--depth", "1"]);
    let list_branches = || collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch");
    land_task(&agent, "first", "first", "text");
    wait_until("the landed task is omitted", || list_branches() == ["main"]);
    let outcome = agent.run(&["heads", "--open"]);
    assert!(outcome.stderr.contains("only the heads of its scope"));

    land_task(&agent, "second", "second", "text");
    cluster.stop();
    assert_eq!(list_branches(), ["main"]);
}
