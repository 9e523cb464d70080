//! A tree's `.git` has the content of Git LFS files.

use super::GitUser;
use crate::support::Cluster;

#[test]
fn pull_from_a_git_clone_of_the_tree_keeps_the_content_of_an_lfs_file() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    agent.commit_and_push("Add a model");
    agent.run_git("clone . ../sandbox");
    agent.run_git("-C ../sandbox mv model.bin weights.bin");
    agent.run_git("-C ../sandbox commit -m Rename");
    agent.run_git("pull ../sandbox main");
    agent.commit_and_push("Rename the model");
    let outcome = agent.run(&["cat", "main", "weights.bin"]);
    assert_eq!(outcome.expect_success(), "content");
}
