//! A client of `GET /v1/events` that resumes by cursor, at the same hub or another, as docs/reference/http-api.md says.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Phase, Session};
use crate::client::{Failure, Hub, Response, load_hubs};
use crate::record::{Event, Id, Manifest};

/// Each request ends after this long, so the client resumes often.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// After one failure in this many, the client takes its cursor to another hub.
const HUB_CHANGE_INTERVAL: u32 = 100;

/// The events since the last request with `cursor=start`.
#[derive(Default)]
struct Subscription {
    cursor: Option<String>,
    received: HashSet<Id>,
}

impl Subscription {
    /// Reads events until the request ends, and returns the manifests that preceded one of their parents.
    fn read_events(&mut self, hub: &Hub) -> Response<Vec<Id>> {
        let path = format!(
            "/v1/events?cursor={}",
            self.cursor.as_deref().unwrap_or("start")
        );
        let lines = BufReader::new(hub.open_stream(&path, STREAM_TIMEOUT)?)
            .lines()
            .map_while(Result::ok);
        let (mut premature, mut fields) = (Vec::new(), Vec::new());
        for line in lines {
            if !line.is_empty() {
                fields.push(line);
                continue;
            }
            let get_value =
                |prefix: &str| fields.iter().find_map(|field| field.strip_prefix(prefix));
            if let (Some("manifest"), Some(data)) = (get_value("event: "), get_value("data: ")) {
                let manifest: Manifest =
                    serde_json::from_str(data).map_err(Failure::from_malformed)?;
                if !manifest
                    .parents
                    .iter()
                    .all(|parent| self.received.contains(parent))
                {
                    premature.push(manifest.id);
                }
                self.received.insert(manifest.id);
                self.cursor = get_value("id: ").map(String::from);
            }
            fields.clear();
        }
        Ok(premature)
    }
}

/// Follows the events of the hubs in `client_config` until the session is finished.
pub(crate) fn run_subscriber(session: &Session, client_config: &Path) -> Result<()> {
    let (recorder, mut random) = (&session.recorder, session.create_random("events"));
    let mut subscription = Subscription::default();
    while session.get_phase() != Phase::Finished {
        let hub = load_hubs(client_config)?
            .choose(&mut random)
            .context("client_config names no hub")?
            .clone();
        // A removed hub may go on answering, so the client leaves it.
        let is_member = || {
            load_hubs(client_config)
                .is_ok_and(|hubs| hubs.iter().any(|member| member.name == hub.name))
        };
        while session.get_phase() != Phase::Finished && is_member() {
            let start = recorder.get_time();
            match subscription.read_events(&hub) {
                Ok(premature) => {
                    let received = Id::compute_digest(subscription.received.iter().copied());
                    recorder.record_since(
                        start,
                        Event::Streamed {
                            hub: hub.name.clone(),
                            premature,
                            received,
                        },
                    );
                }
                Err(failure)
                    if failure.code == "invalid_cursor" && subscription.cursor.is_some() =>
                {
                    subscription = Subscription::default();
                }
                Err(failure) => {
                    failure.record_as(recorder, start, &hub.name, "events");
                    thread::sleep(RETRY_INTERVAL);
                    if random.random_ratio(1, HUB_CHANGE_INTERVAL) {
                        break;
                    }
                }
            }
        }
    }
    Ok(())
}
