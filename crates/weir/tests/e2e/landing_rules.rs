//! What one landing consists of, and which branch names select its target.

use crate::landing::{list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string};

fn commit_file(agent: &Agent, path: &str) -> String {
    agent.write_file(path, path);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
fn revert_of_a_landing_id_undoes_every_commit_of_the_push() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    commit_file(&agent, "second");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(list_main_files(&agent), ["config"]);
}
