//! Every example alert fires in Prometheus's own rule engine, on the series that a hub exports.

use std::process::Command;

use serde_json::{Value, json};

use crate::support::Cluster;
use crate::tls::run_curl;

const RULES_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../examples/prometheus/alerts.yml"
);

/// For each alert, the fault that must fire it: the series that change, each by the start of its
/// name, with their values for 30 minutes in promtool's notation. The rest keep a healthy hub's values.
const FAULTS: &[(&str, &[(&str, &str)])] = &[
    ("WeirCannotAcknowledge", &[("weir_serving", "0x30")]),
    ("WeirNoLeader", &[("weir_is_leader", "0x30")]),
    ("WeirVoterAwaited", &[("weir_peer_awaited", "1x30")]),
    ("WeirNeedsRebuild", &[("weir_needs_rebuild", "1x30")]),
    (
        "WeirSlowLandings",
        &[(r#"weir_landing_seconds_bucket{le="+Inf"}"#, "100+100x30")],
    ),
    (
        "WeirFrequentElections",
        &[("weir_consensus_term", "2+1x30")],
    ),
    (
        "WeirTipLogUnwritable",
        &[("weir_tip_log_unwritable", "1x30")],
    ),
    ("WeirDigestMismatch", &[("weir_digest_alarm", "1x30")]),
    ("WeirDiskFull", &[("weir_disk_full", "1x30")]),
    ("WeirDiskStalled", &[("weir_stalled", "1x30")]),
    (
        "WeirDamageNotRepaired",
        &[("weir_damaged_artifacts", "3x30")],
    ),
    ("WeirHubDown", &[("up", "0x30")]),
    ("WeirRecoveryStalled", &[("weir_recovering", "1x30")]),
    (
        "WeirPeerUnreachable",
        &[("weir_peer_silence_seconds", "0+60x30")],
    ),
    ("WeirReplicationLag", &[("weir_backlog_batches", "2000x30")]),
    (
        "WeirManifestStuck",
        &[("weir_deferred_oldest_age_seconds", "0+60x30")],
    ),
    (
        "WeirSlowAcknowledgements",
        &[(
            r#"weir_push_acknowledgement_seconds_bucket{le="+Inf"}"#,
            "100+100x30",
        )],
    ),
];

/// Returns the series of two hubs that both export `metrics`, with `changes` applied.
fn build_series(metrics: &str, changes: &[(&str, &str)]) -> Vec<Value> {
    let mut all_series = Vec::new();
    for line in metrics
        .lines()
        .filter(|line| !line.starts_with('#'))
        .chain(["up 1"])
    {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let change = changes
            .iter()
            .find(|(prefix, _)| series.starts_with(prefix));
        let values = change.map_or(format!("{value}x30"), |(_, values)| values.to_string());
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        for instance in ["a", "b"] {
            let series = format!(r#"{name}{{job="weir",instance="{instance}",{labels}"#);
            all_series.push(json!({"series": series, "values": values}));
        }
    }
    all_series
}

/// Returns a promtool test that `expression` is 1 after 30 minutes.
fn build_test(series: Vec<Value>, expression: &str) -> Value {
    let check = json!({"expr": expression, "eval_time": "30m", "exp_samples": [{"labels": "{}", "value": 1}]});
    json!({"interval": "1m", "input_series": series, "promql_expr_test": [check]})
}

#[test]
#[ignore = "needs promtool and curl"]
fn external_tools_fire_every_alert_on_its_fault_and_none_on_a_healthy_hub() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Add a file");
    let metrics =
        String::from_utf8(run_curl(&cluster, "127.0.0.1", "/metrics", &[]).stdout).unwrap();

    let mut tests = vec![build_test(
        build_series(&metrics, &[]),
        "ALERTS or absent(ALERTS)",
    )];
    let rules = std::fs::read_to_string(RULES_PATH).unwrap();
    for alert in rules
        .lines()
        .filter_map(|line| line.trim().strip_prefix("- alert: "))
    {
        let fault = FAULTS.iter().find(|(name, _)| *name == alert);
        let (_, changes) = fault.unwrap_or_else(|| panic!("FAULTS lacks {alert}"));
        let expression = format!(r#"max(ALERTS{{alertname="{alert}",alertstate="firing"}})"#);
        tests.push(build_test(build_series(&metrics, changes), &expression));
    }
    assert_eq!(tests.len(), 1 + FAULTS.len());

    let path = cluster.get_root().join("alert-tests.yml");
    std::fs::write(
        &path,
        json!({"rule_files": [RULES_PATH], "tests": tests}).to_string(),
    )
    .unwrap();
    let output = Command::new("promtool")
        .args(["test", "rules"])
        .arg(path)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
    );
}
