//! The event stream.

use std::io::{BufRead, BufReader, Lines};

use serde_json::{Value, json};
use ureq::BodyReader;

use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, get_string, wait_until};

pub struct EventStream {
    lines: Lines<BufReader<BodyReader<'static>>>,
    /// The id of the last event.
    pub cursor: String,
}

impl EventStream {
    /// Opens the stream and reads its `ready` event. An empty `last_event_id` sends no header.
    pub fn open(api: &Api, query: &str, last_event_id: &str) -> Self {
        let headers = [("last-event-id", last_event_id)];
        let response = api
            .start_request("GET", &format!("/v1/events{query}"), &headers, ())
            .unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let lines = BufReader::new(response.into_body().into_reader()).lines();
        let mut stream = Self {
            lines,
            cursor: String::new(),
        };
        assert_eq!(stream.read_event().unwrap().0, "ready");
        stream
    }

    /// Returns the next event's name and data, or `None` once the connection has ended.
    pub fn read_event(&mut self) -> Option<(String, Value)> {
        let mut fields = self
            .lines
            .by_ref()
            .map_while(Result::ok)
            .filter(|line| line.starts_with(char::is_alphabetic));
        let mut read_field = |prefix| Some(fields.next()?.strip_prefix(prefix).unwrap().to_owned());
        let name = read_field("event: ")?;
        self.cursor = read_field("id: ")?;
        Some((name, serde_json::from_str(&read_field("data: ")?).unwrap()))
    }

    pub fn read_messages(&mut self, count: usize) -> Vec<String> {
        (0..count)
            .map(|_| get_string(&self.read_event().unwrap().1, "message"))
            .collect()
    }
}

#[test]
fn events_follow_visibility_and_resume_after_a_restart_and_on_another_hub() {
    // On a protected branch, landing manifests would be events too.
    let build_manifest = |parents: &[&str], message: &str, entries: Value| {
        let mut manifest = build_manifest(parents, message, entries);
        manifest["branch"] = "topic".into();
        manifest
    };
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "before", json!([])));
    let mut events = EventStream::open(&api, "", "");

    let entries = json!([{"path": "late", "mode": "file", "id": hash_blob("late")}]);
    let deferred = api.push_manifest(&build_manifest(&[&root], "deferred", entries));
    let multiline_message = "line\n\nevent: manifest\r\ndata: {}";
    api.push_manifest(&build_manifest(&[&root], multiline_message, json!([])));
    assert_eq!(events.read_messages(1), [multiline_message]);
    api.send("POST", "/v1/blobs", b"late").expect_json();
    assert_eq!(events.read_messages(1), ["deferred"]);

    cluster.kill_hub("hub-1");
    assert!(events.read_event().is_none());
    cluster.restart();
    Api::connect(&cluster, "hub-2").push_manifest(&build_manifest(
        &[&deferred],
        "after",
        json!([]),
    ));
    for hub_name in ["hub-1", "hub-2"] {
        let api = Api::connect(&cluster, hub_name);
        assert_eq!(
            EventStream::open(&api, &format!("?cursor={}", events.cursor), "").read_messages(1),
            ["after"]
        );
        assert_eq!(
            EventStream::open(&api, "?cursor=start", &events.cursor).read_messages(1),
            ["after"]
        );
        assert_eq!(
            EventStream::open(&api, "?cursor=start", "").read_messages(1),
            ["before"]
        );
    }
}

#[test]
fn a_client_that_reads_late_gets_every_event_once() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let mut events = EventStream::open(&Api::connect(&cluster, "hub-2"), "", "");
    // 12 MB of events do not fit the socket buffers.
    let expected: Vec<String> = (0..600).map(|index| format!("{index:020000}")).collect();
    let manifests: Vec<Value> = expected
        .iter()
        .map(|message| build_manifest(&[], message, json!([])))
        .collect();
    api.post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    let mut actual = events.read_messages(expected.len());
    actual.sort();
    assert!(actual == expected);
}

#[test]
fn an_isolated_hub_ends_and_refuses_streams_for_which_it_has_no_events() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    api.push_manifest(&build_manifest(&[], "before", json!([])));
    cluster.kill_hub("hub-2");
    cluster.wait_for_state("hub-1", weir_sync::NodeState::Isolated);
    let mut events = EventStream::open(&api, "?cursor=start", "");
    assert_eq!(events.read_messages(1), ["before"]);
    let response = api.start_request("GET", "/v1/events", &[], ()).unwrap();
    assert_eq!(response.status(), 503);
    let start_time = std::time::Instant::now();
    assert!(events.read_event().is_none());
    // The client's own timeout would end the stream too.
    assert!(start_time.elapsed().as_secs() < 40);
}

#[test]
fn a_hub_without_a_majority_ends_and_refuses_only_branch_streams() {
    let cluster = Cluster::start(5);
    let api = Api::connect(&cluster, "hub-1");
    api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let mut events = EventStream::open(&api, "?branch=main&cursor=start", "");
    assert_eq!(events.read_messages(1), ["Root"]);
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    let get_status = |target| api.start_request("GET", target, &[], ()).unwrap().status();
    wait_until("only a branch's stream is refused", || {
        get_status("/v1/events?branch=main") == 503 && get_status("/v1/events") == 200
    });
    assert!(events.read_event().is_none());
}

#[test]
fn a_branch_cursor_that_the_confirmed_tips_lack_is_invalid() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let target = format!("/v1/events?branch=main&cursor={}", hash_blob("lost"));
    api.get(&target).expect_error(400, "invalid_cursor");
    cluster.kill_hub("hub-2");
    api.get(&target).expect_error(503, "unavailable");
}
