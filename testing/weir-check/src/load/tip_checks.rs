//! A CI runner: it sets the tip check of `main`, which moves `main@passed`, and it pauses the branch.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::api::Writer;
use super::token::create_unique_token;
use super::{Phase, Session};
use crate::client::{Cli, Hub, Node, Response, get_field, load_hubs};
use crate::landing_files::MAIN_BRANCH;
use crate::record::{Event, Id, Time};

pub(super) const CHECK_NAME: &str = "unit";
const NODE_NAME: &str = "ci";
const LEAF_NAME: &str = "ci-leaf";
const COMMAND_TIMEOUT_SECONDS: u64 = 5;
const PULL_TIMEOUT_SECONDS: u64 = 1;
const RESULT_INTERVAL_MILLISECONDS: Time = 100;
/// One result in this many is followed by a pause.
const PAUSE_INTERVAL: u32 = 12;
const PAUSE_MILLISECONDS: Time = 500;
/// How many of the newest tips may get another result.
const RETESTED_TIP_COUNT: usize = 4;

struct Runner<'a> {
    session: &'a Session,
    /// Clients with the runner's token.
    hubs: Vec<Hub>,
    random: ChaCha8Rng,
    /// The newest tips that have a result.
    tips: Vec<String>,
}

/// Works until the load stops. `operator` runs in the cluster's directory.
pub(crate) fn run_tip_checks(session: &Session, operator: &Cli) -> Option<()> {
    let client_config = operator.directory.join("client.toml");
    let hubs = load_hubs(&client_config).ok()?;
    let mut writer = Writer::new(session, &hubs, NODE_NAME);
    let root = writer.push_root()?;
    writer.land_first_commit(&root)?;
    let arguments = [
        "branch",
        "protect",
        MAIN_BRANCH,
        "--tip-check",
        CHECK_NAME,
        "--directory",
        ".",
    ];
    run_command(session, operator, &arguments)?;
    let (_, token) = create_unique_token(session, operator, NODE_NAME, |_| {
        vec!["--check".to_owned(), CHECK_NAME.to_owned()]
    })?;
    // It has no daemon, so only its pulls tell it the passed tip.
    let arguments = [
        "clone",
        "client.toml",
        LEAF_NAME,
        "--no-daemon",
        "--no-checkout",
        "--branch",
        MAIN_BRANCH,
        "--depth",
        "1",
    ];
    run_command(session, operator, &arguments)?;
    let leaf = Cli::new(
        &operator.binary,
        &operator.directory.join(LEAF_NAME),
        LEAF_NAME,
    );
    let mut runner = Runner {
        session,
        hubs: Vec::new(),
        random: session.create_random(NODE_NAME),
        tips: Vec::new(),
    };
    let mut result_count = 0;
    while session.sleep_until(session.recorder.get_time() + RESULT_INTERVAL_MILLISECONDS) {
        // Hubs are replaced during a run. One that was pending may refuse the token for good.
        if let Ok(hubs) = load_hubs(&client_config) {
            let pending_hubs = token["pending_hubs"].as_array()?;
            let hubs = hubs
                .iter()
                .filter(|hub| !pending_hubs.contains(&json!(hub.name)));
            let secret = token["token"].as_str()?;
            runner.hubs = hubs.map(|hub| hub.with_token(secret)).collect();
        }
        runner.set_result();
        let start = session.recorder.get_time();
        let response =
            leaf.run_recorded_command(&session.recorder, PULL_TIMEOUT_SECONDS, &["pull"]);
        if let Ok(document) = response {
            let response = session.record_tips(start, &leaf, document["tips_confirmed"] == true);
            session.expect_success(LEAF_NAME, "branch", response);
        }
        result_count += 1;
        if result_count % PAUSE_INTERVAL == 2 {
            runner.pause_main(&root);
            runner.set_paused(false);
        }
    }
    Some(())
}

fn run_command(session: &Session, cli: &Cli, arguments: &[&str]) -> Option<Value> {
    let send = || {
        (
            cli.node.clone(),
            cli.run_command(COMMAND_TIMEOUT_SECONDS, arguments),
        )
    };
    let response = session.send_until_answered(Phase::Settling, arguments[0], send)?;
    session.expect_success(&cli.node, arguments[0], response)
}

impl Runner<'_> {
    /// Repeats a request even after the load, so that every change has a known outcome.
    fn send_request<T>(&self, request: &str, send: impl Fn(&Hub) -> Response<T>) -> Option<T> {
        let response = self
            .session
            .send_to_hubs(Phase::Finished, request, &self.hubs, send)?;
        self.session.expect_success(NODE_NAME, request, response)
    }

    /// Records a result on the newest tip, or replaces that of a recent one.
    fn set_result(&mut self) -> Option<()> {
        let branches = self.send_request("/v1/branches", Hub::list_branches)?;
        let mut tip = branches["branches"][0]["tip"].as_str()?.to_owned();
        if !self.tips.contains(&tip) {
            self.tips.insert(0, tip.clone());
            self.tips.truncate(RETESTED_TIP_COUNT);
        }
        if self.random.random_ratio(1, 3) {
            tip.clone_from(self.tips.choose(&mut self.random)?);
        }
        let state = *["passed", "passed", "failed", "pending"].choose(&mut self.random)?;
        self.session.recorder.record_event(Event::TipCheckSetting {
            id: Id::parse(&tip).ok()?,
            has_passed: state == "passed",
        });
        let path = format!("/v1/manifests/{tip}/checks/{CHECK_NAME}");
        self.send_request("checks", |hub| {
            hub.put_json(&path, &json!({"state": state}))
        })?;
        self.session.recorder.record_event(Event::TipCheckSet);
        Some(())
    }

    /// Returns the tip.
    fn set_paused(&self, is_paused: bool) -> Option<Id> {
        let start = self.session.recorder.get_time();
        let body = json!({"branch": MAIN_BRANCH, "paused": is_paused});
        let id = self.send_request("/v1/pauses", |hub| {
            get_field(&hub.post_json("/v1/pauses", &body)?, "tip")
        })?;
        let event = Event::Tip {
            node: NODE_NAME.to_owned(),
            id: Some(id),
            is_confirmed: true,
        };
        self.session.recorder.record_since(start, event);
        Some(id)
    }

    /// Pauses `main` while the other agents go on landing, and sometimes lands a task of its own.
    fn pause_main(&mut self, root: &str) -> Option<()> {
        let recorder = &self.session.recorder;
        let mut source = None;
        if self.random.random() {
            let name = format!("{NODE_NAME}-{}", recorder.get_time());
            source = Some(Writer::new(self.session, &self.hubs, &name).push_task(root)?);
        }
        let tip = self.set_paused(true)?;
        let mut own_landing = None;
        if let Some(source) = source {
            let start = recorder.get_time();
            let body: Value = json!({"source": source, "branch": MAIN_BRANCH});
            let id = self.send_request("/v1/landings", |hub| {
                get_field(&hub.post_json("/v1/landings", &body)?, "id")
            })?;
            let source = Id::parse(&source).ok()?;
            recorder.record_since(start, Event::Landed { source, id });
            own_landing = Some(id);
        }
        self.session
            .sleep_until(recorder.get_time() + PAUSE_MILLISECONDS);
        // The repeated request asks the leader for its tip.
        self.set_paused(true)?;
        recorder.record_event(Event::Paused { tip, own_landing });
        Some(())
    }
}
