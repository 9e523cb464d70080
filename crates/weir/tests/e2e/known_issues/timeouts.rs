//! Waits that `--timeout` does not bound.

use std::time::{Duration, Instant};

use crate::support::{Cluster, Signal};

#[test]
#[should_panic(expected = "known issue: the probes of paused hubs outlast the timeout")]
fn administrator_s_command_keeps_its_timeout_beside_paused_hubs() {
    let cluster = Cluster::start(2);
    let signal_hubs = |signal| {
        for name in ["hub-1", "hub-2"] {
            cluster.signal_hub(name, signal);
        }
    };
    signal_hubs(Signal::STOP);
    let start_time = Instant::now();
    let outcome = cluster.run_cluster_command(&["bootstrap", "--timeout", "0.5"]);
    let duration = start_time.elapsed();
    signal_hubs(Signal::CONT);
    assert_eq!(outcome.exit_status, Some(4));
    assert!(
        duration < Duration::from_secs(3),
        "known issue: the probes of paused hubs outlast the timeout"
    );
}
