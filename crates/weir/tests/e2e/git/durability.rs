//! The order of an export's syncs, and its repeat after a kill. A git server's mirror is written by the same code.

use std::fs;
use std::process::Command;

use crate::support::{Cluster, CommandExt, run_git};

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
    let trace = fs::read_to_string(cluster.get_root().join("trace")).unwrap();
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

#[test]
fn export_succeeds_after_a_fast_import_that_was_killed_before_it_renamed_its_pack() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    // `git fast-import` keeps no pack of 100 objects or fewer.
    for index in 0..150 {
        agent.write_file(format!("file-{index}"), index.to_string());
    }
    agent.commit_and_push("Add files");
    agent.run_json(&["git", "export", "../expected"]);
    let expected = cluster.get_root().join("expected");
    let mut packs = fs::read_dir(expected.join("objects/pack")).unwrap();
    let pack_name = packs.next().unwrap().unwrap().file_name();
    for (name, content) in [("written", "fast-import"), ("empty", "")] {
        run_git(cluster.get_root(), &["init", "--bare", name], b"");
        let repository = cluster.get_root().join(name);
        let directory = repository.join("objects/pack");
        fs::write(directory.join(&pack_name).with_extension("keep"), content).unwrap();
        let unrelated_path = directory.join("pack-unrelated.keep");
        fs::write(&unrelated_path, "receive-pack 1 on host").unwrap();
        agent.run_json(&["git", "export", &format!("../{name}")]);
        assert_eq!(
            run_git(&repository, &["rev-parse", "main"], b""),
            run_git(&expected, &["rev-parse", "main"], b"")
        );
        assert!(unrelated_path.exists());
    }
}
