//! Files whose lines would take far more memory than their bytes.

use serde_json::json;

use super::{Api, build_manifest};
use crate::support::{Cluster, get_string};

fn read_peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:"));
    let kibibytes = line.unwrap().split_whitespace().nth(1).unwrap();
    kibibytes.parse::<u64>().unwrap() >> 10
}

#[test]
fn queries_and_landings_of_a_file_of_line_feeds_take_bounded_memory() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let push_file = |branch: &str, parents: &[&str], path: &str, [start, end]: [&str; 2]| {
        let content = format!("{start}{}{end}", "\n".repeat(24 << 20));
        let blob = api.send("POST", "/v1/blobs", content.as_bytes());
        let id = get_string(&blob.expect_json(), "id");
        let mut entries =
            vec![json!({"path": path, "mode": "file", "id": id, "kind": "chunk_list"})];
        entries.extend((path != "file").then(|| json!({"path": "file", "mode": "deleted"})));
        let mut manifest = build_manifest(parents, branch, entries.into());
        manifest["branch"] = branch.into();
        api.push_manifest(&manifest)
    };
    let root = push_file("main", &[], "file", ["", ""]);
    let tip = push_file("main", &[&root], "file", ["start", ""]);
    for (branch, path) in [("edit", "file"), ("rename", "renamed")] {
        let source = push_file(branch, &[&root], path, ["", "end"]);
        api.post_json("/v1/landings", &json!({"source": source, "branch": "main"}));
    }
    api.get(&format!("/v1/diff?from={root}&to={tip}"));
    api.get(&format!("/v1/diff?from={root}&to={tip}&stat=true"));
    api.get(&format!("/commits/{tip}"));
    let blame = api.get(&format!("/v1/blame?revision={tip}&path=file"));

    for name in ["hub-1", "hub-2"] {
        let peak_mib = read_peak_memory_mib(cluster.get_hub(name).pid.unwrap());
        assert!(peak_mib < 600, "{name} took {peak_mib} MiB");
    }
    let error = blame.expect_error(400, "invalid_input");
    assert!(get_string(&error, "message").contains("lines"), "{error}");
}
