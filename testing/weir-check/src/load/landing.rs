//! An agent that works on `main`: it lands, resolves conflicts, reverts, and closes what it abandons.

use std::io::{self, ErrorKind};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::Session;
use super::agent::COMMAND_TIMEOUT_SECONDS;
use super::api::Writer;
use crate::client::{Cli, Hub, Response, get_field};
use crate::landing_files::{
    LANDING_COMMIT_REQUEST, LandingFiles, MAIN_BRANCH, SLOT_COUNT, format_slot_key,
};
use crate::record::{Event, Expectation, Id, Time};
use crate::tree::Tree;

const RETRY_DELAY_MILLISECONDS: Time = 100;
/// The longest time between two tasks, and between a task's checkout and its commit.
const MAX_PAUSE_MILLISECONDS: Time = 600;
const CONFLICT_CODE: &str = "merge_conflict";
const PAUSE_REASON: &str = "has paused the landings";

/// Why a task ended early.
enum Interruption {
    /// The load has stopped, or a command has failed for good. Such a failure is in the history.
    Abandoned,
    Error(anyhow::Error),
}

impl From<anyhow::Error> for Interruption {
    fn from(error: anyhow::Error) -> Self {
        if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::StorageFull) {
            Self::Abandoned
        } else {
            Self::Error(error)
        }
    }
}

type TaskResult<T = ()> = Result<T, Interruption>;

pub(crate) struct LandingAgent<'a> {
    session: &'a Session,
    cli: Cli,
    hubs: &'a [Hub],
    name: String,
    random: ChaCha8Rng,
    /// The last landing that this agent has checked out, and has not reverted.
    revertible_id: Option<Id>,
}

impl<'a> LandingAgent<'a> {
    pub(crate) fn new(session: &'a Session, cli: Cli, hubs: &'a [Hub], agent_index: u64) -> Self {
        let name = format!("lander-{agent_index}");
        Self {
            session,
            cli,
            hubs,
            random: session.create_random(&name),
            name,
            revertible_id: None,
        }
    }

    /// Works until the load stops.
    pub(crate) fn run(&mut self, root: &str) -> Result<()> {
        Writer::new(self.session, self.hubs, &self.name).land_first_commit(root);
        while self.pause() {
            if let Err(Interruption::Error(error)) = self.run_task() {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns whether the load continues.
    fn pause(&mut self) -> bool {
        let delay = self.random.random_range(0..MAX_PAUSE_MILLISECONDS);
        self.session
            .sleep_until(self.session.recorder.get_time() + delay)
    }

    fn run_task(&mut self) -> TaskResult {
        let branch = format!("task-{:x}", self.random.random::<u64>());
        let new_branch = ["--new-branch", &branch];
        match self.random.random_range(0..12) {
            0 => {
                self.check_out_main(&[])?;
                let is_closed = self
                    .cli
                    .run_command(COMMAND_TIMEOUT_SECONDS, &["close", "HEAD"])
                    .is_ok();
                self.session.recorder.record_response(
                    &self.cli.node,
                    Expectation::TipStaysOpen,
                    false,
                    is_closed,
                );
            }
            1 => {
                self.check_out_main(&new_branch)?;
                let id: Id = self
                    .commit_edit("commit", &["--push"])
                    .and_then(|document| self.get_field(&document, "id"))?;
                // With `HEAD`, this would repeat a command that an earlier start of the agent has left unfinished.
                let document = self.run_command(&["close", &id.to_string(), "--push"])?;
                let closing_id = self.record_push(&document)?;
                self.session
                    .recorder
                    .record_event(Event::Closed { id, closing_id });
            }
            2 | 3 if let Some(id) = self.revertible_id.take() => {
                let head = self.check_out_main(&new_branch)?;
                self.session.recorder.record_event(Event::Reverting {
                    branch: branch.clone(),
                    id,
                });
                let document = self.run_command(&["revert", &id.to_string()])?;
                if is_conflict(&document) {
                    self.session
                        .recorder
                        .record_event(Event::RevertConflicted { id, head });
                } else {
                    self.land(self.get_field(&document, "id")?)?;
                }
            }
            4 | 5 => {
                self.check_out_main(&[])?;
                let start = self.session.recorder.get_time();
                let document = self.commit_edit(LANDING_COMMIT_REQUEST, &["--push"])?;
                let source = self.record_push(&document)?;
                let is_paused = document["landings"][0]["reason"]
                    .as_str()
                    .is_some_and(|reason| reason.contains(PAUSE_REASON));
                match document["landed"].as_bool() {
                    Some(false) if is_paused => self.land(source)?,
                    Some(true) => {
                        self.record_landing(start, source, self.get_field(&document, "landing_id")?)
                    }
                    Some(false) => self.session.recorder.record_since(
                        start,
                        Event::Conflicted {
                            source,
                            paths: None,
                        },
                    ),
                    None => self.land(source)?,
                }
            }
            6 => {
                self.check_out_main(&new_branch)?;
                let document = self.commit_edit("commit", &["--push"])?;
                self.record_push(&document)?;
                // The second request must get the first one's landing, on any hub.
                self.land_over_http(&document)?;
                self.land_over_http(&document)?;
            }
            _ => {
                self.check_out_main(&new_branch)?;
                let document = self.commit_edit("commit", &[])?;
                self.land(self.get_field(&document, "id")?)?;
            }
        }
        Ok(())
    }

    /// Discards what the last task left, pulls, and checks out the tip, which it returns.
    fn check_out_main(&self, options: &[&str]) -> TaskResult<Id> {
        let recorder = &self.session.recorder;
        if !self.run_command(&["status"])?["merge_parents"].is_null() {
            self.run_command(&["merge", "--abort"])?;
        }
        if self.run_command(&["status"])?["changes"] != json!([]) {
            self.write_tree(&Tree::default())?;
        }
        let start = recorder.get_time();
        let is_confirmed = self.run_command(&["pull"])?["tips_confirmed"] == true;
        if !is_confirmed && self.run_command(&["branch", "list"])?["branches"][0]["tip"].is_null() {
            return Err(Interruption::Abandoned);
        }
        let document =
            self.run_command(&[&["checkout", MAIN_BRANCH, "--force"], options].concat())?;
        let id = self.get_field(&document, "id")?;
        recorder.record_since(
            start,
            Event::Tip {
                node: self.cli.node.clone(),
                id: Some(id),
                is_confirmed,
            },
        );
        self.record_tree(id)?;
        Ok(id)
    }

    /// Changes this agent's file and often a slot, which also removes any conflict markers, and commits that.
    fn commit_edit(&mut self, request: &str, options: &[&str]) -> TaskResult<Value> {
        self.pause();
        let mut files = LandingFiles::parse_tree(&Tree::read_directory(&self.cli.directory)?);
        let value = format!("{:x}", self.random.random::<u64>());
        let message = format!("{} {value}", self.name);
        if self.random.random_ratio(2, 3) {
            files.0.insert(
                format_slot_key(self.random.random_range(0..SLOT_COUNT)),
                value.clone(),
            );
        }
        files.0.insert(self.name.clone(), value);
        self.write_tree(&files.build_tree())?;
        self.session.recorder.record_event(Event::LandingIntent {
            message: message.clone(),
            files,
        });
        self.run_named_command(request, &[&["commit", "-m", &message], options].concat())
    }

    /// Lands the checked-out `source`, and resolves most conflicts.
    fn land(&mut self, mut source: Id) -> TaskResult {
        let recorder = &self.session.recorder;
        let mut start = recorder.get_time();
        let mut document = self.run_command(&["land"])?;
        let mut id_field = "id";
        while is_conflict(&document) {
            self.record_conflict(start, source, &document);
            if self.random.random_ratio(1, 5) {
                return Ok(());
            }
            start = recorder.get_time();
            document = self.commit_edit(LANDING_COMMIT_REQUEST, &["--push"])?;
            id_field = "landing_id";
            source = if is_conflict(&document) {
                self.get_field(&self.run_command(&["status"])?, "id")?
            } else {
                self.record_push(&document)?
            };
        }
        let id = self.get_field(&document, id_field)?;
        self.record_landing(start, source, id);
        let checked_out_id = self.get_field(&self.run_command(&["status"])?, "id")?;
        if checked_out_id == id && id_field == "id" {
            self.revertible_id = Some(id);
        }
        self.record_tree(checked_out_id)
    }

    fn land_over_http(&mut self, commit: &Value) -> TaskResult {
        let (start, source) = (
            self.session.recorder.get_time(),
            self.get_field(commit, "id")?,
        );
        let body = json!({"source": commit["id"], "branch": MAIN_BRANCH});
        let document = send_with_retries(self.session, "/v1/landings", || {
            let hub = self
                .hubs
                .choose(&mut self.random)
                .expect("the cluster has hubs");
            (&hub.name, hub.post_json("/v1/landings", &body))
        })?;
        if is_conflict(&document) {
            self.record_conflict(start, source, &document);
        } else {
            self.record_landing(start, source, self.get_field(&document, "id")?);
        }
        Ok(())
    }

    fn record_landing(&self, start: Time, source: Id, id: Id) {
        self.session
            .recorder
            .record_since(start, Event::Landed { source, id });
    }

    fn record_conflict(&self, start: Time, source: Id, document: &Value) {
        let conflicts = document["conflicts"].as_array().into_iter().flatten();
        let paths = Some(
            conflicts
                .filter_map(|conflict| get_field(conflict, "path").ok())
                .collect(),
        );
        self.session
            .recorder
            .record_since(start, Event::Conflicted { source, paths });
    }

    /// Records the acknowledgement in `document`, and returns the id of its manifest.
    fn record_push(&self, document: &Value) -> TaskResult<Id> {
        let (id, hubs) = (
            self.get_field(document, "id")?,
            self.get_field(document, "acknowledged_by")?,
        );
        self.session.recorder.record_event(Event::Acknowledged {
            id,
            hubs,
            is_visible: true,
        });
        Ok(id)
    }

    /// Records the working tree as the content of manifest `id`.
    fn record_tree(&self, id: Id) -> TaskResult {
        let tree = Tree::read_directory(&self.cli.directory)?.compute_digest();
        self.session.recorder.record_event(Event::Tree {
            node: self.cli.node.clone(),
            id,
            tree,
        });
        Ok(())
    }

    fn write_tree(&self, tree: &Tree) -> Result<()> {
        tree.write_changes(
            &Tree::read_directory(&self.cli.directory)?,
            &self.cli.directory,
        )
    }

    fn get_field<T: DeserializeOwned>(&self, document: &Value, field: &str) -> TaskResult<T> {
        get_field(document, field).map_err(|failure| {
            let recorder = &self.session.recorder;
            failure.record_as(
                recorder,
                recorder.get_time(),
                &self.cli.node,
                &document.to_string(),
            );
            Interruption::Abandoned
        })
    }

    fn run_command(&self, arguments: &[&str]) -> TaskResult<Value> {
        self.run_named_command(arguments[0], arguments)
    }

    /// Runs a command, and records its failures under the name `request`.
    fn run_named_command(&self, request: &str, arguments: &[&str]) -> TaskResult<Value> {
        send_with_retries(self.session, request, || {
            (
                &self.cli.node,
                self.cli.run_command(COMMAND_TIMEOUT_SECONDS, arguments),
            )
        })
    }
}

fn is_conflict(document: &Value) -> bool {
    document["error"]["code"] == CONFLICT_CODE
}

/// Repeats a request, as documented, until it succeeds or finds a conflict. `send` also returns the node that it asked.
fn send_with_retries<'a>(
    session: &Session,
    request: &str,
    mut send: impl FnMut() -> (&'a String, Response),
) -> TaskResult<Value> {
    while session.is_loading() {
        let start = session.recorder.get_time();
        match send() {
            (_, Ok(document)) => return Ok(document),
            (_, Err(failure)) if failure.code == CONFLICT_CODE => return Ok(failure.document),
            (node, Err(failure)) => {
                failure.record_as(&session.recorder, start, node, request);
                if !failure.is_retryable {
                    break;
                }
                session.sleep_until(start + RETRY_DELAY_MILLISECONDS);
            }
        }
    }
    Err(Interruption::Abandoned)
}
