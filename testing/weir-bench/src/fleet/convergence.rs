//! The time that a machine's leaves take to show the last landing by themselves, after the load has stopped.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::leaves::Leaves;
use super::record::{Clock, MachineRecord, Recorder, get_unix_time};
use super::socket::SocketClient;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Records when each leaf shows the last tip, from the start time of `clock` on.
pub(super) fn measure_convergence(leaves: &Leaves, clock: Clock) -> MachineRecord {
    let recorder = Recorder::new(clock);
    let start_time = recorder.start_time;
    let end_time = start_time + Duration::from_secs_f64(clock.duration);
    thread::sleep(start_time.saturating_duration_since(Instant::now()));
    recorder.lock().watch_start_time = get_unix_time();
    thread::scope(|scope| {
        for root in leaves.list_leaf_roots() {
            let recorder = &recorder;
            scope.spawn(move || {
                let mut client = SocketClient::new(&root, root.clone(), "observer".to_owned());
                let time = find_last_change(&mut client, end_time)
                    .inspect_err(|error| recorder.add_failure("convergence", error));
                recorder.lock().convergence_times.push(time.ok());
            });
        }
    });
    recorder.finish()
}

/// Returns the Unix time at which the leaf's visible set last changed before `end_time`. Fails unless it then shows the confirmed tips.
/// Unlike a query that names a branch, `status` fetches nothing.
fn find_last_change(client: &mut SocketClient, end_time: Instant) -> Result<f64> {
    let mut digest = Value::Null;
    let mut change_time = get_unix_time();
    while Instant::now() < end_time {
        let new_digest = client.run("status", json!({}))?["visible_digest"].take();
        if new_digest != digest {
            digest = new_digest;
            change_time = get_unix_time();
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
