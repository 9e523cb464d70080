//! A client of the HTTP API whose token is confined to some branches and one path, and which tries each limit.

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::api::{Writer, build_entry, build_manifest};
use super::tip_checks::CHECK_NAME;
use super::token::{Issuer, Token, create_unique_token};
use super::{Phase, Session};
use crate::client::{Cli, Failure, Hub, Response, get_field, load_hubs};
use crate::landing_files::{LandingFiles, MAIN_BRANCH, get_path};
use crate::record::{Event, Expectation, Id, Time};
use crate::sandbox::TREE_TOKEN_PREFIX;
use crate::tree::Tree;

const NODE_NAME: &str = "confined";
const REQUEST_INTERVAL_MILLISECONDS: Time = 200;
/// How many tasks use one token.
const TASK_COUNT: usize = 12;
/// The keys of the file that the token may change, and of one that only its issuer may.
const OWN_KEY: &str = "confined-own";
const OTHER_KEY: &str = "confined-other";
const OWN_PREFIX: &str = "confined/own/";
const OTHER_PREFIX: &str = "confined/other/";

struct Client<'a> {
    session: &'a Session,
    token: Token,
    /// Clients with an unlimited token, and with the confined one.
    unlimited_hubs: Vec<Hub>,
    hubs: Vec<Hub>,
    random: &'a mut ChaCha8Rng,
    /// A tip that contains this client's last landing.
    tip: &'a mut String,
}

/// Works until the load stops, with created and issued tokens in turn. `operator` runs in the cluster's directory.
pub(crate) fn run_confined_client(session: &Session, operator: &Cli) -> Option<()> {
    let client_config = operator.directory.join("client.toml");
    let hubs = load_hubs(&client_config).ok()?;
    let mut writer = Writer::new(session, &hubs, NODE_NAME);
    let root = writer.push_root()?;
    let mut tip = writer.land_first_commit(&root)?;
    let mut random = session.create_random(NODE_NAME);
    let prefix = format!("{TREE_TOKEN_PREFIX}{NODE_NAME}");
    let issuer_limits = ["--branch", "confined/*", "--path", "landing/confined-*"];
    let issuer = Issuer::create(session, operator, &prefix, &issuer_limits)?;
    let (branch_glob, path) = (format!("{OWN_PREFIX}*"), get_path(OWN_KEY));
    let limits = ["--branch", &branch_glob, "--path", &path];
    for token_index in 0.. {
        let response = if token_index % 2 == 0 {
            let token = issuer.issue_token(&token_index.to_string(), &limits);
            token.map(|token| (token, issuer.pending_hubs.clone()))
        } else {
            let build_options = |_: &str| limits.map(str::to_owned).into();
            let (name, document) = create_unique_token(session, operator, &prefix, build_options)?;
            get_field(&document, "token").and_then(|secret| {
                Ok((
                    Token { name, secret },
                    get_field(&document, "pending_hubs")?,
                ))
            })
        };
        let (token, pending_hubs) = session.expect_success(&operator.node, "token", response)?;
        let unlimited_hubs = load_hubs(&client_config).unwrap_or_else(|_| hubs.clone());
        let informed_hubs = (unlimited_hubs.iter()).filter(|hub| !pending_hubs.contains(&hub.name));
        let mut client = Client {
            session,
            hubs: informed_hubs
                .map(|hub| hub.with_token(&token.secret))
                .collect(),
            unlimited_hubs,
            token,
            random: &mut random,
            tip: &mut tip,
        };
        for _ in 0..TASK_COUNT {
            let next_start = session.recorder.get_time() + REQUEST_INTERVAL_MILLISECONDS;
            session.sleep_until(next_start).then_some(())?;
            if !client.hubs.is_empty() {
                client.run_task()?;
            }
        }
    }
    Some(())
}

impl Client<'_> {
    fn run_task(&mut self) -> Option<()> {
        let (recorder, tip) = (&self.session.recorder, self.tip.clone());
        let suffix = format!("{:x}", self.random.random::<u64>());
        let [own_branch, other_branch] =
            [OWN_PREFIX, OTHER_PREFIX].map(|prefix| format!("{prefix}{suffix}"));
        match self.random.random_range(0..8) {
            0 | 1 => {
                let (start, source) =
                    (recorder.get_time(), self.push_commit(&own_branch, OWN_KEY)?);
                let body = json!({"source": source, "branch": MAIN_BRANCH});
                let response = self.send_request("an allowed landing", None, |hub| {
                    get_field::<String>(&hub.post_json("/v1/landings", &body)?, "id")
                })?;
                *self.tip = response.ok()?;
                let (source, id) = (Id::parse(&source).ok()?, Id::parse(self.tip).ok()?);
                recorder.record_since(start, Event::Landed { source, id });
            }
            2 => {
                let source = self.push_commit(&own_branch, OTHER_KEY)?;
                self.request_forbidden_landing("a landing of another path", &source)?;
            }
            3 => {
                let source = self.push_commit(&other_branch, OWN_KEY)?;
                self.request_forbidden_landing("a landing of another branch", &source)?;
            }
            // No intent is recorded, so a hub that shows one of these manifests fails the check of content.
            4 | 5 => {
                let branch = if self.random.random() {
                    MAIN_BRANCH
                } else {
                    &other_branch
                };
                let mut manifest = build_manifest(Some(&tip), branch, &suffix, Vec::new());
                manifest["closed"] = (branch != MAIN_BRANCH && self.random.random()).into();
                self.expect_refusal("a commit on another branch", |hub| {
                    hub.post_json("/v1/manifests", &manifest)
                })?;
            }
            6 => {
                let body = json!({"name": suffix, "id": tip});
                self.expect_refusal("a tag", |hub| hub.post_json("/v1/tags", &body))?;
            }
            _ => {
                let path = format!("/v1/manifests/{tip}/checks/{CHECK_NAME}");
                self.expect_refusal("a check", |hub| {
                    hub.put_json(&path, &json!({"state": "passed"}))
                })?;
                let body = json!({"branch": MAIN_BRANCH, "paused": true});
                self.expect_refusal("a pause", |hub| hub.post_json("/v1/pauses", &body))?;
            }
        }
        Some(())
    }

    /// Pushes a child of the tip that changes the file of `key`. An unlimited token pushes a `branch` that is not its own.
    fn push_commit(&self, branch: &str, key: &str) -> Option<String> {
        let path = format!("/v1/manifests/{}/archive", self.tip);
        let response =
            self.session
                .send_to_hubs(Phase::Settling, "archive", &self.hubs, |hub| {
                    Tree::read_archive(&hub.get_bytes(&path)?).map_err(Failure::from_malformed)
                })?;
        let mut files = LandingFiles::parse_tree(
            &self
                .session
                .expect_success(NODE_NAME, "archive", response)?,
        );
        files.0.insert(key.to_owned(), branch.to_owned());
        let entries = vec![build_entry(&files.build_tree(), &get_path(key))];
        let mut manifest = build_manifest(Some(self.tip), branch, branch, entries);
        let mut hubs = &self.unlimited_hubs;
        if branch.starts_with(OWN_PREFIX) {
            manifest["author"] = self.token.name.clone().into();
            hubs = &self.hubs;
        }
        let message = branch.to_owned();
        self.session
            .recorder
            .record_event(Event::LandingIntent { message, files });
        Some(
            Writer::new(self.session, hubs, branch)
                .push_manifest(&manifest)?
                .0,
        )
    }

    fn request_forbidden_landing(&self, request: &str, source: &str) -> Option<()> {
        let body = json!({"source": source, "branch": MAIN_BRANCH});
        let source = Id::parse(source).ok()?;
        self.session
            .recorder
            .record_event(Event::ForbiddenLanding { source });
        self.expect_refusal(request, |hub| hub.post_json("/v1/landings", &body))
    }

    fn expect_refusal(&self, request: &str, send: impl Fn(&Hub) -> Response<Value>) -> Option<()> {
        self.send_request(request, Some("forbidden"), send)
            .map(drop)
    }

    /// Records the error code of the final answer beside `expected_code`.
    fn send_request<T>(
        &self,
        request: &str,
        expected_code: Option<&str>,
        send: impl Fn(&Hub) -> Response<T>,
    ) -> Option<Response<T>> {
        let response = self
            .session
            .send_to_hubs(Phase::Settling, request, &self.hubs, send)?;
        let code = response.as_ref().err().map(|failure| failure.code.as_str());
        self.session.recorder.record_response(
            &self.token.name,
            Expectation::ConfinedAccess,
            (request, expected_code),
            (request, code),
        );
        Some(response)
    }
}
