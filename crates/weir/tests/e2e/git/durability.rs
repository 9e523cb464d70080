//! The order of an export's syncs. A git server's mirror is written by the same code.

use std::process::Command;

use crate::support::{Cluster, CommandExt};

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_an_export_syncs_its_objects_before_it_records_them() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    agent.commit_and_push("Add a model");
    let export = agent.build_command(&["git", "export", "../exported"]);
    Command::new("strace")
        .args(["-f", "-y", "-o", "../trace"])
        .args(["-e", "trace=fsync,fdatasync,?unlink,unlinkat"])
        .arg(export.get_program())
        .args(export.get_args())
        .envs(
            export
                .get_envs()
                .filter_map(|(name, value)| Some((name, value?))),
        )
        .current_dir(&agent.directory)
        .run()
        .expect_success();
    let trace = std::fs::read_to_string(cluster.get_root().join("trace")).unwrap();
    let (initialization, batch) = trace.split_once("/weir-incomplete").unwrap();
    for name in ["HEAD", "config"] {
        assert!(
            initialization.contains(&format!("/exported/{name}>")),
            "{name}"
        );
    }
    for name in ["objects/pack", "lfs/objects"] {
        let (_, later_calls) = batch.split_once(&format!("/exported/{name}>")).expect(name);
        assert!(later_calls.contains("/weir-commits>"), "{name}");
    }
}
