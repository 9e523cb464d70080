//! An administrator who creates and revokes tokens, and clients that present them to every hub.

use std::collections::VecDeque;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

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
struct Token {
    name: String,
    secret: String,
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
                self.revoke_token(operator, &active[0].name)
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
        let pending_hubs = get_field(&document, "pending_hubs")?;
        self.session.recorder.record_event(Event::TokenCreated {
            name: name.to_owned(),
            is_read_only,
            pending_hubs,
        });
        let mut newest = self.newest.lock();
        newest.push_front(token.clone());
        newest.truncate(TOKEN_COUNT);
        Ok(token)
    }

    fn revoke_token(&self, operator: &Cli, name: &str) -> Response<()> {
        self.session.recorder.record_event(Event::TokenRevoking {
            name: name.to_owned(),
        });
        let document = operator.run_command(
            COMMAND_TIMEOUT_SECONDS,
            &["token", "revoke", name, "--directory", "."],
        )?;
        let pending_hubs = get_field(&document, "pending_hubs")?;
        self.session.recorder.record_event(Event::TokenRevoked {
            name: name.to_owned(),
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
            hub.clone_with_token(&token.secret),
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
