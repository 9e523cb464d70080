//! Checks every answer and every landing manifest against the model, in the order of the tip log.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Artifact, Id, Manifest};
use weir_protocol::{BranchRecord, LandingOutcome, TipPosition};

use super::LANDING_TIMEOUT;
use super::model::Model;
use super::task::Task;
use crate::connection::Connection;
use crate::workload::tasks::list_changes;

/// Answers that arrive within this time share one fetch of their manifests.
const FETCH_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Checker {
    model: Arc<RwLock<Model>>,
    /// The record of the model's tip.
    record: BranchRecord,
    /// The landings that do not follow the model's tip yet, by first parent.
    landings: HashMap<Id, (Task, Manifest, BranchRecord)>,
    /// The conflicts with tips that the model has not reached.
    conflicts: BTreeMap<(TipPosition, Id), Task>,
}

impl Checker {
    pub(crate) fn new(model: Arc<RwLock<Model>>, record: BranchRecord) -> Self {
        Self {
            model,
            record,
            landings: HashMap::new(),
            conflicts: BTreeMap::new(),
        }
    }

    /// Advances the model until `answers` ends, and returns the number of conflicts.
    pub(crate) fn check_answers(
        &mut self,
        answers: mpsc::Receiver<(Task, LandingOutcome)>,
        connection: &Connection,
        runtime: &Handle,
    ) -> Result<usize> {
        let mut conflict_count = 0;
        while let Ok(first_answer) = answers.recv() {
            std::thread::sleep(FETCH_INTERVAL);
            let mut unfetched = HashMap::new();
            for (task, outcome) in std::iter::once(first_answer).chain(answers.try_iter()) {
                match outcome {
                    LandingOutcome::Landed { id, record, .. } => {
                        ensure!(
                            unfetched.insert(id, (task, record)).is_none(),
                            "two tasks got the landing {id}"
                        );
                    }
                    LandingOutcome::Conflicted { record, .. } => {
                        conflict_count += 1;
                        self.conflicts.insert((record.position, task.source), task);
                    }
                    LandingOutcome::Refused { message, .. } => {
                        bail!("{} was refused: {message}", task.source)
                    }
                }
            }
            runtime.block_on(self.fetch_landings(unfetched, connection))?;
            self.advance_model()?;
        }
        Ok(conflict_count)
    }

    /// Fails unless the landings form one chain, whose end every hub confirms.
    pub(crate) async fn check_final_tips(&self, connections: &[Connection]) -> Result<()> {
        let count = self.landings.len() + self.conflicts.len();
        ensure!(
            count == 0,
            "{count} answers name tips that do not descend from {:?}",
            self.record
        );
        for connection in connections {
            let records = connection.confirm_tips().await?;
            ensure!(
                records == [self.record.clone()],
                "expected {:?}, and a hub confirmed {records:?}",
                self.record
            );
        }
        Ok(())
    }

    async fn fetch_landings(
        &mut self,
        mut unfetched: HashMap<Id, (Task, BranchRecord)>,
        connection: &Connection,
    ) -> Result<()> {
        let deadline = Instant::now() + LANDING_TIMEOUT;
        while !unfetched.is_empty() {
            let ids = Vec::from_iter(unfetched.keys().copied().take(MAX_FETCH_REFERENCE_COUNT));
            ensure!(
                Instant::now() < deadline,
                "the hub does not have the landing {}",
                ids[0]
            );
            for record in connection.fetch_manifests(&ids).await? {
                if let Artifact::Manifest(manifest) = record.decode(&[])?
                    && let Some((task, record)) = unfetched.remove(&manifest.id())
                {
                    let parents = &manifest.header().parents;
                    ensure!(
                        parents.get(1..) == Some(&[task.source]),
                        "{manifest:?} does not land {}",
                        task.source
                    );
                    let previous = self.landings.insert(parents[0], (task, manifest, record));
                    ensure!(previous.is_none(), "two landings have one first parent");
                }
            }
        }
        Ok(())
    }

    fn advance_model(&mut self) -> Result<()> {
        loop {
            let model = self.model.read();
            // A region never returns to an earlier text, so a conflict also holds with a later tip.
            while let Some(entry) = self.conflicts.first_entry()
                && entry.key().0 <= self.record.position
            {
                let task = entry.remove();
                ensure!(
                    model.predict(&task.operations).is_err(),
                    "{} got a false conflict",
                    task.source
                );
            }
            let Some((task, manifest, record)) =
                model.tree.id().and_then(|tip| self.landings.remove(&tip))
            else {
                return Ok(());
            };
            let Ok(results) = model.predict(&task.operations) else {
                bail!("{} landed despite a conflict", task.source);
            };
            let tree = model
                .tree
                .derive_tree(&manifest)
                .context("a landing's baseline is not a link of its first parent")?;
            ensure!(
                model.tree.diff(&tree) == list_changes(&model.files, &results),
                "{manifest:?} has a wrong tree"
            );
            drop(model);

            let mut model = self.model.write();
            model.tree = tree;
            for (key, result) in results {
                match result {
                    Some(file) => model.files.insert(key, file),
                    None => model.files.remove(&key),
                };
            }
            // After a change of leader, a landing may be answered with the record of a later one.
            if record.get_tip() == Some(manifest.id()) {
                self.record = record;
            }
        }
    }
}
