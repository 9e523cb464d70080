//! The time that a machine's leaves take to show the last landing by themselves, after the load has stopped.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::leaves::Leaves;
use super::record::{Clock, MachineRecord, Recorder};
use super::socket::SocketClient;
use crate::statistics::to_milliseconds;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Records `convergence_ms` for each leaf, from the start time of `clock`.
pub(super) fn measure_convergence(leaves: &Leaves, clock: Clock) -> MachineRecord {
    let recorder = Recorder::new(clock);
    let start_time = recorder.start_time;
    let end_time = start_time + Duration::from_secs_f64(clock.duration);
    thread::sleep(start_time.saturating_duration_since(Instant::now()));
    thread::scope(|scope| {
        for root in leaves.list_leaf_roots() {
            let recorder = &recorder;
            scope.spawn(move || {
                let mut client = SocketClient::new(&root, root.clone(), "observer".to_owned());
                let latency = match find_last_change(&mut client, end_time) {
                    Ok(time) => to_milliseconds(time - start_time),
                    Err(error) => {
                        recorder.lock().failures.push(format!("{error:#}"));
                        f64::INFINITY
                    }
                };
                recorder.add_sample("convergence_ms", start_time, latency);
            });
        }
    });
    recorder.finish()
}

/// Returns when the leaf's visible set last changed before `end_time`. Fails unless it then shows the confirmed tips.
/// Unlike a query that names a branch, `status` fetches nothing.
fn find_last_change(client: &mut SocketClient, end_time: Instant) -> Result<Instant> {
    let mut digest = Value::Null;
    let mut change_time = end_time;
    while Instant::now() < end_time {
        let new_digest = client.run("status", json!({}))?["visible_digest"].take();
        if new_digest != digest {
            digest = new_digest;
            change_time = Instant::now();
        }
        thread::sleep(POLL_INTERVAL);
    }
    let tips = client.run("list_branches", json!({}))?;
    ensure!(
        client.run("status", json!({}))?["visible_digest"] == digest,
        "a leaf had not fetched the tips that it knew of: {tips}"
    );
    ensure!(
        client.run("pull", json!({}))?["tips_confirmed"] == true
            && client.run("list_branches", json!({}))? == tips,
        "a pull did not confirm the tips that a leaf showed: {tips}"
    );
    Ok(change_time)
}
