//! An administrator who creates and revokes tokens, and clients that present them to every hub.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, json};

use super::{Phase, Session};
use crate::client::{Cli, Hub, Response, get_field};
use crate::record::{Event, Time};

const COMMAND_TIMEOUT_SECONDS: u64 = 5;
const CHANGE_INTERVAL_MILLISECONDS: Time = 1000;
/// How many of the newest tokens are in use. All but the last `ACTIVE_TOKEN_COUNT` are revoked.
const TOKEN_COUNT: usize = 8;
const ACTIVE_TOKEN_COUNT: usize = 2;
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// Short, so that a restarted hub's earliest answer is recorded.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct Token {
    pub name: String,
    pub secret: String,
}

/// Creates a token whose name starts with `prefix`, and returns the name and the response. An attempt with an unknown
/// outcome may have taken its name, so each has another.
pub(crate) fn create_unique_token(
    session: &Session,
    operator: &Cli,
    prefix: &str,
    build_options: impl Fn(&str) -> Vec<String>,
) -> Option<(String, Value)> {
    let response = session.send_until_answered(Phase::Settling, "token", || {
        let name = format!("{prefix}-{:x}", rand::random::<u32>());
        let options = build_options(&name);
        let arguments = ["token", "create", &name, "--directory", "."].into_iter();
        let arguments = Vec::from_iter(arguments.chain(options.iter().map(String::as_str)));
        let response = operator.run_command(COMMAND_TIMEOUT_SECONDS, &arguments);
        (
            operator.node.clone(),
            response.map(|document| (name, document)),
        )
    })?;
    session.expect_success(&operator.node, "token", response)
}

/// A token that signs others.
pub(crate) struct Issuer<'a> {
    operator: &'a Cli,
    name: String,
    /// The hubs that may not know it.
    pub pending_hubs: Vec<String>,
}

impl<'a> Issuer<'a> {
    /// Creates an issuer with `limits`, whose name starts with `prefix`. Returns `None` if the load stops first.
    pub(crate) fn create(
        session: &Session,
        operator: &'a Cli,
        prefix: &str,
        limits: &[&str],
    ) -> Option<Self> {
        let (name, document) = create_unique_token(session, operator, prefix, |name| {
            let path = format!("{name}.toml");
            let options = [&["--issuer", "--output", &path], limits].concat();
            options.into_iter().map(str::to_owned).collect()
        })?;
        let pending_hubs = get_field(&document, "pending_hubs");
        Some(Self {
            operator,
            name,
            pending_hubs: session.expect_success(&operator.node, "token", pending_hubs)?,
        })
    }

    /// Signs the token `name`, which needs no hub.
    pub(crate) fn issue_token(&self, name: &str, options: &[&str]) -> Response<Token> {
        let path = format!("{}.toml", self.name);
        let arguments = [&["token", "issue", &path, name], options].concat();
        let document = self
            .operator
            .run_command(COMMAND_TIMEOUT_SECONDS, &arguments)?;
        Ok(Token {
            name: get_field(&document, "name")?,
            secret: get_field(&document, "token")?,
        })
    }
}

/// The tokens in use.
pub(crate) struct Tokens<'a> {
    session: &'a Session,
    newest: Mutex<VecDeque<Token>>,
}

impl<'a> Tokens<'a> {
    pub(crate) fn new(session: &'a Session) -> Self {
        Self {
            session,
            newest: Mutex::default(),
        }
    }

    /// Creates and revokes tokens until the load stops. Each change is tried at once at one of `hubs`.
    pub(crate) fn run_changes(&self, operator: &Cli, hubs: &[Hub]) {
        let (recorder, mut random) = (&self.session.recorder, self.session.create_random("tokens"));
        let mut active = VecDeque::new();
        while self
            .session
            .sleep_until(recorder.get_time() + CHANGE_INTERVAL_MILLISECONDS)
        {
            let start = recorder.get_time();
            let change = if active.len() < ACTIVE_TOKEN_COUNT {
                let token = self.create_token(
                    operator,
                    &format!("token-{:x}", random.random::<u64>()),
                    random.random(),
                );
                token.inspect(|token| active.push_back(token.clone()))
            } else {
                self.revoke_token(operator, &active[0].name, &active[0].name)
                    .map(|()| active.pop_front().expect("a token is active"))
            };
            match (change, hubs.choose(&mut random)) {
                (Ok(token), Some(hub)) => {
                    self.use_token(hub, &token, false);
                }
                (Ok(_), None) => {}
                (Err(failure), _) => failure.record_as(recorder, start, &operator.node, "token"),
            }
        }
    }

    fn create_token(&self, operator: &Cli, name: &str, is_read_only: bool) -> Response<Token> {
        let mut arguments = vec!["token", "create", name, "--directory", "."];
        arguments.extend(is_read_only.then_some("--read-only"));
        let document = operator.run_command(COMMAND_TIMEOUT_SECONDS, &arguments)?;
        let token = Token {
            name: name.to_owned(),
            secret: get_field(&document, "token")?,
        };
        self.add_token(&token, is_read_only, get_field(&document, "pending_hubs")?);
        Ok(token)
    }

    fn add_token(&self, token: &Token, is_read_only: bool, pending_hubs: Vec<String>) {
        self.session.recorder.record_event(Event::TokenCreated {
            name: token.name.clone(),
            is_read_only,
            pending_hubs,
        });
        let mut newest = self.newest.lock();
        newest.push_front(token.clone());
        newest.truncate(TOKEN_COUNT);
    }

    /// Issues tokens in pairs until the load stops. The first of a pair is revoked by its name, and the second then
    /// expires or ends with its issuer.
    pub(crate) fn run_issued_changes(&self, operator: &Cli) -> Option<()> {
        let (session, recorder) = (self.session, &self.session.recorder);
        let mut random = session.create_random("issued tokens");
        let wait = |interval| {
            session
                .sleep_until(recorder.get_time() + interval)
                .then_some(())
        };
        loop {
            let issuer = Issuer::create(session, operator, "issuer", &[])?;
            let expires = random.random_ratio(1, 3);
            let issue_token = |name: &str, is_read_only: bool, options: &[&str]| {
                let access = is_read_only.then_some("--read-only");
                let response = issuer.issue_token(name, &[options, access.as_slice()].concat());
                let token = session.expect_success(&operator.node, "token", response)?;
                self.add_token(&token, is_read_only, issuer.pending_hubs.clone());
                Some(token.name)
            };
            let revoke = |name: &str, ended_name: &str| {
                let response = session.send_until_answered(Phase::Settling, "token", || {
                    (
                        operator.node.clone(),
                        self.revoke_token(operator, name, ended_name),
                    )
                })?;
                session.expect_success(&operator.node, "token", response)
            };
            let first = issue_token("first", random.random(), &[])?;
            let options = if expires {
                &["--expires-in", "2s"][..]
            } else {
                &[]
            };
            let second = issue_token("second", random.random(), options)?;
            if expires {
                recorder.record_event(Event::TokenRevoking {
                    name: second.clone(),
                });
            }
            wait(CHANGE_INTERVAL_MILLISECONDS)?;
            revoke(&first, &first)?;
            if expires {
                // The expiry time may have been rounded up to a whole second.
                wait(2 * CHANGE_INTERVAL_MILLISECONDS)?;
                recorder.record_event(Event::TokenRevoked {
                    name: second,
                    pending_hubs: Vec::new(),
                });
            } else {
                wait(CHANGE_INTERVAL_MILLISECONDS)?;
                revoke(&issuer.name, &second)?;
            }
        }
    }

    /// Revokes `name`, which ends the token `ended_name`.
    fn revoke_token(&self, operator: &Cli, name: &str, ended_name: &str) -> Response<()> {
        self.session.recorder.record_event(Event::TokenRevoking {
            name: ended_name.to_owned(),
        });
        let document = operator.run_command(
            COMMAND_TIMEOUT_SECONDS,
            &["token", "revoke", name, "--directory", "."],
        )?;
        let pending_hubs = get_field(&document, "pending_hubs")?;
        self.session.recorder.record_event(Event::TokenRevoked {
            name: ended_name.to_owned(),
            pending_hubs,
        });
        Ok(())
    }

    /// Reads and writes at `hub` with random tokens until the session is finished.
    pub(crate) fn run_requests(&self, hub: &Hub) {
        let mut random = self
            .session
            .create_random(&format!("tokens of {}", hub.name));
        while self.session.get_phase() != Phase::Finished {
            let token = self.newest.lock().iter().choose(&mut random).cloned();
            let is_write = self.session.is_loading() && random.random_ratio(1, 4);
            let has_answered = token.is_none_or(|token| self.use_token(hub, &token, is_write));
            thread::sleep(if has_answered {
                REQUEST_INTERVAL
            } else {
                RETRY_INTERVAL
            });
        }
    }

    /// Makes one request, and records it and returns true unless its failure is retryable.
    fn use_token(&self, hub: &Hub, token: &Token, is_write: bool) -> bool {
        let (client, start) = (
            hub.with_token(&token.secret),
            self.session.recorder.get_time(),
        );
        let response = if is_write {
            client.post_json("/v1/push", &json!({"blobs": [{"text": token.name}]}))
        } else {
            client.get_json("/v1/leaves?limit=1")
        };
        if response.as_ref().is_err_and(|failure| failure.is_retryable) {
            return false;
        }
        let (node, name, refusal) = (
            hub.name.clone(),
            token.name.clone(),
            response.err().map(|failure| failure.code),
        );
        self.session.recorder.record_since(
            start,
            Event::TokenUsed {
                node,
                name,
                is_write,
                refusal,
            },
        );
        true
    }
}
