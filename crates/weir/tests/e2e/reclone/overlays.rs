//! Recloning a leaf that is in the lower layer of an overlay, as in a container image.

use std::fs;

use crate::support::{Agent, Cluster};
use crate::working_tree::environments::{MOUNT_NAMESPACE, create_leaf, run_script};

const MOUNT_OVERLAY: &str = "mkdir ../../layers
    mount -t tmpfs tmpfs ../../layers
    cd ../../layers
    mkdir upper work merged
    mount -t overlay -o userxattr,lowerdir=../parent,upperdir=upper,workdir=work none merged
    cd merged/leaf";

fn create_leaf_with_unpushed_commit() -> (Cluster, Agent) {
    let (cluster, agent) = create_leaf(&[("file", "base")]);
    agent.write_file("file", "unpushed");
    agent.run_json(&["commit", "-m", "Unpushed", "--branch", "task"]);
    (cluster, agent)
}

#[test]
fn leaf_in_a_lower_layer_is_recloned() {
    for has_interrupted_download in [false, true] {
        let (_cluster, agent) = create_leaf_with_unpushed_commit();
        if has_interrupted_download {
            fs::create_dir(agent.directory.join(".weir/reclone")).unwrap();
        }
        let script = format!(
            "{MOUNT_OVERLAY}
            if {has_interrupted_download}; then $WEIR reclone >&2 || test $? = 4; fi
            $WEIR reclone >&2
            $WEIR verify >&2
            test \"$(ls -d .weir/store* .weir/reclone* 2>/dev/null)\" = .weir/store
            $WEIR cat task file"
        );
        let output = run_script(&agent, &MOUNT_NAMESPACE, &script).expect_success();
        assert_eq!(output, "unpushed");
    }
}

#[test]
fn replacement_that_was_interrupted_at_any_step_is_finished() {
    for deletion in ["true", "rm .weir/store/*.log", "rm -r .weir/store"] {
        let (_cluster, agent) = create_leaf_with_unpushed_commit();
        let script = format!(
            "{MOUNT_OVERLAY}
            cp -a .weir/store .weir/store-pending
            {deletion}
            $WEIR verify >&2
            $WEIR cat task file
            test ! -e .weir/store-pending"
        );
        let output = run_script(&agent, &MOUNT_NAMESPACE, &script).expect_success();
        assert_eq!(output, "unpushed");
    }
}
