//! An agent: edits a real working tree, and commits, checks out and merges through the command line.

use std::io::{self, ErrorKind};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use super::Session;
use super::api::Writer;
use super::edit::{WriteMethod, edit_tree, overwrite_byte};
use crate::client::{Cli, Hub, List, Node, Response, get_field};
use crate::record::{Event, Id, Time};
use crate::tree::{STORM_PREFIX, STORM_WIDTH, Tree, format_storm_message};

/// Short, so that an agent on an isolated leaf goes on committing.
pub(super) const COMMAND_TIMEOUT_SECONDS: u64 = 1;
const STORM_INTERVAL_MILLISECONDS: Time = 4000;
const STORM_MERGE_COUNT: usize = 3;
/// One commit in this many is preceded by a merge with conflicts.
const CONFLICT_INTERVAL: u32 = 24;

/// An agent's position in the fleet, and its load.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub agent_index: u64,
    pub agent_count: u64,
    pub commit_interval: Time,
    /// One commit in this many adds a large file.
    pub large_file_interval: u32,
}

pub(crate) struct Agent<'a> {
    pub(super) session: &'a Session,
    pub(super) cli: Cli,
    writer: Writer<'a>,
    pub(super) root: &'a str,
    schedule: Schedule,
    branch: String,
    pub(super) random: ChaCha8Rng,
    /// The content of the working tree while it has no uncommitted change, and otherwise `None`.
    pub(super) tree: Option<Tree>,
}

impl<'a> Agent<'a> {
    pub(crate) fn new(
        session: &'a Session,
        cli: Cli,
        hubs: &'a [Hub],
        root: &'a str,
        schedule: Schedule,
    ) -> Self {
        let branch = format!("agent-{}", schedule.agent_index);
        let (writer, random) = (
            Writer::new(session, hubs, &branch),
            session.create_random(&branch),
        );
        Self {
            session,
            cli,
            writer,
            root,
            schedule,
            branch,
            random,
            tree: None,
        }
    }

    /// Works until the load stops. After a write that found the disk full, it starts again from a clean tree.
    pub(crate) fn run(&mut self) -> Result<()> {
        loop {
            match self.run_schedule() {
                Err(error)
                    if error.downcast_ref().map(io::Error::kind)
                        == Some(ErrorKind::StorageFull) =>
                {
                    self.tree = None;
                }
                outcome => return outcome,
            }
        }
    }

    fn run_schedule(&mut self) -> Result<()> {
        let recorder = &self.session.recorder;
        let Schedule {
            agent_index,
            agent_count,
            commit_interval,
            ..
        } = self.schedule;
        let mut next_commit = recorder.get_time() + self.random.random_range(0..=commit_interval);
        let mut storm_index = recorder.get_time() / STORM_INTERVAL_MILLISECONDS + 1;
        while self
            .session
            .sleep_until(next_commit.min(storm_index * STORM_INTERVAL_MILLISECONDS))
        {
            if self.tree.is_none() {
                self.reset_tree()?;
            } else if recorder.get_time() >= storm_index * STORM_INTERVAL_MILLISECONDS {
                storm_index = recorder.get_time() / STORM_INTERVAL_MILLISECONDS;
                let slot =
                    ((agent_index + storm_index * STORM_WIDTH as u64) % agent_count) as usize;
                if slot < STORM_WIDTH {
                    self.join_storm(&format!("{STORM_PREFIX}{storm_index}"), slot)?;
                }
                storm_index += 1;
            } else {
                if self.random.random_ratio(1, CONFLICT_INTERVAL) {
                    self.merge_conflicts()?;
                }
                if self.tree.is_some() && self.random.random_ratio(1, 3) {
                    self.take_handoff()?;
                }
                next_commit += commit_interval;
                self.commit_edit()?;
            }
        }
        Ok(())
    }

    pub(super) fn run_command(&self, arguments: &[&str]) -> Response {
        self.cli
            .run_recorded_command(&self.session.recorder, COMMAND_TIMEOUT_SECONDS, arguments)
    }

    /// Records the working tree as the content of manifest `id`.
    pub(super) fn record_tree(&mut self, start: Time, id: Id) -> Result<()> {
        let tree = Tree::read_directory(&self.cli.directory)?;
        let event = Event::Tree {
            node: self.cli.node.clone(),
            id,
            tree: tree.compute_digest(),
        };
        self.session.recorder.record_since(start, event);
        self.tree = Some(tree);
        Ok(())
    }

    /// Recovers after a failure. If `status` reports no change, the files must be those of its manifest.
    fn reset_tree(&mut self) -> Result<()> {
        let start = self.session.recorder.get_time();
        let Ok(status) = self.run_command(&["status"]) else {
            self.session.sleep_until(start + 200);
            return Ok(());
        };
        if !status["merge_parents"].is_null() {
            let _ = self.run_command(&["merge", "--abort"]);
        } else if status["changes"].as_array().is_some_and(Vec::is_empty)
            && let Ok(id) = get_field(&status, "id")
        {
            return self.record_tree(start, id);
        }
        Tree::default().write_changes(
            &Tree::read_directory(&self.cli.directory)?,
            &self.cli.directory,
        )?;
        self.check_out(self.root, &["--force"])?;
        self.session.sleep_until(start + 200);
        Ok(())
    }

    pub(super) fn check_out(&mut self, full_id: &str, options: &[&str]) -> Result<()> {
        let (start, id) = (self.session.recorder.get_time(), Id::parse(full_id)?);
        self.tree = None;
        match self.run_command(&[&["checkout", full_id], options].concat()) {
            Ok(_) => self.record_tree(start, id)?,
            Err(failure) if failure.is_not_shown() => {
                self.session.recorder.record_since(
                    start,
                    Event::NotShown {
                        node: self.cli.node.clone(),
                        id,
                    },
                );
            }
            Err(_) => {}
        }
        Ok(())
    }

    /// Checks out one of the manifests that have just become visible on the leaf.
    fn take_handoff(&mut self) -> Result<()> {
        let page = self
            .cli
            .get_page(List::Timeline, 8, None)
            .unwrap_or_default();
        let manifest = page["manifests"]
            .as_array()
            .and_then(|manifests| manifests.choose(&mut self.random));
        match manifest.and_then(|manifest| manifest["id"].as_str()) {
            Some(id) => self.check_out(id, &[]),
            None => Ok(()),
        }
    }

    fn commit_edit(&mut self) -> Result<()> {
        let Some(previous) = self.tree.take() else {
            return Ok(());
        };
        let mut tree = edit_tree(
            &previous,
            &mut self.random,
            self.schedule.large_file_interval,
        );
        tree.write_changes(&previous, &self.cli.directory)?;
        let mut overwrite = None;
        if self.random.random_ratio(1, 4) {
            overwrite = overwrite_byte(
                &mut tree,
                &self.cli.directory,
                &WriteMethod::ALL,
                &mut self.random,
            )?;
        }
        let label = overwrite
            .as_ref()
            .map_or("edit".to_owned(), |(method, _)| format!("{method:?}"));
        self.commit_tree(&tree, &label)?;
        Ok(())
    }

    /// Commits and pushes the working tree, which holds `tree`, under a unique message that ends in `label`.
    pub(super) fn commit_tree(&mut self, tree: &Tree, label: &str) -> Result<Option<Id>> {
        let message = format!("{} {:x} {label}", self.branch, self.random.random::<u64>());
        self.session.recorder.record_event(Event::Intent {
            message: message.clone(),
            tree: tree.compute_digest(),
        });
        let branch = self.branch.clone();
        self.push_change(&["commit", "-m", &message, "--branch", &branch, "--push"])
    }

    /// Runs a command that commits and pushes. As documented, it is repeated until there is an id.
    fn push_change(&mut self, arguments: &[&str]) -> Result<Option<Id>> {
        let recorder = &self.session.recorder;
        self.tree = None;
        loop {
            let start = recorder.get_time();
            let response = self.run_command(arguments);
            let document: &Value = response
                .as_ref()
                .unwrap_or_else(|failure| &failure.document["error"]);
            if document["code"] == "already_exists" {
                self.branch = format!("agent-{:x}", self.random.random::<u64>());
            }
            let has_committed = response
                .as_ref()
                .err()
                .is_none_or(|failure| failure.is_retryable);
            if has_committed && let Ok(id) = get_field(document, "id") {
                recorder.record_since(
                    start,
                    Event::Committed {
                        node: self.cli.node.clone(),
                        id,
                    },
                );
                if response.is_ok()
                    && let Err(failure) = self
                        .session
                        .record_acknowledgement(start, id, document, true)
                {
                    failure.record_as(recorder, start, &self.cli.node, arguments[0]);
                }
                self.record_tree(start, id)?;
                return Ok(Some(id));
            }
            if !response.is_err_and(|failure| failure.is_retryable)
                || !self.session.sleep_until(start + 200)
            {
                return Ok(None);
            }
        }
    }

    /// Forks from the storm's base at the same time as the other agents, and then merges all heads.
    fn join_storm(&mut self, branch: &str, slot: usize) -> Result<()> {
        let Some(base) = self.writer.push_storm_base(self.root, branch) else {
            return Ok(());
        };
        self.check_out(&base, &[])?;
        let Some(previous) = &self.tree else {
            return Ok(());
        };
        Tree::build_storm(branch, 1 << slot).write_changes(previous, &self.cli.directory)?;
        self.push_change(&["commit", "-m", &format_storm_message(slot), "--push"])?;
        for _ in 0..STORM_MERGE_COUNT {
            let next_merge = self.session.recorder.get_time() + self.random.random_range(0..300);
            if self.tree.is_some() && self.session.sleep_until(next_merge) {
                self.push_change(&["merge", "--all-heads", "--push"])?;
            }
        }
        Ok(())
    }
}
