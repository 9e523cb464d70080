//! A tree's `.git` at imported commits of `main` that have not landed.

use super::copies::import_base;
use crate::git_directory::GitUser;
use crate::support::{Cluster, get_string, run_git};

#[test]
fn main_is_an_ancestor_of_an_import_that_merges_two_long_branches() {
    let cluster = Cluster::start(2);
    import_base(&cluster);
    let mut stream = String::new();
    for mark in 1..=143 {
        let parents = match mark {
            1 => "from refs/heads/main^0\n",
            73 => "from :2\n",
            143 => "merge :72\n",
            _ => "",
        };
        stream += &format!(
            "commit refs/heads/main\nmark :{mark}\ncommitter A <a> {} +0000\ndata 0\n{parents}\
             M 644 inline file-{mark}\ndata 0\n\n",
            mark + 1
        );
    }
    let source = cluster.get_root().join("source");
    run_git(&source, &["fast-import"], stream.as_bytes());
    let agent = cluster.clone_agent("importer", &["--no-daemon"]);
    let expected = agent.run_git("rev-parse main");
    let report = agent.run_json(&["git", "import", "../source"]);
    let id = get_string(&report["branches"][0], "id");
    agent.run_json(&["checkout", &id, "--new-branch", "task"]);
    assert_eq!(agent.run_git("rev-parse main"), expected);
    assert_eq!(agent.run_git("merge-base main HEAD"), expected);
    agent.run_git("fsck --strict");
}
